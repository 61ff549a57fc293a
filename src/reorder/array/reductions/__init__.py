"""Reductions over axes, groups and windows."""
