"""Turns launches into tasks, and decides which task runs next on which executor."""
