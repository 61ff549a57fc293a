"""Atomic and incremental checkpoints in a block store. See docs/reference/checkpoint-format.md."""
