"""Launches of the user's own functions."""
