"""Lets libraries that were written for Dask arrays work on Arrays while a client is connected."""
