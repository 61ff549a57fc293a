"""Moves blocks between nodes, for tasks, for commits and for repair."""
