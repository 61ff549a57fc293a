"""Authenticated, ordered message delivery between the processes of one cluster."""
