"""Holds every patch of xarray and every use of its private names, each checked before it is installed."""
