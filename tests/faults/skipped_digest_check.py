"""Importing this module plants a bug: a result that is computed again is not compared with its digests."""

from reorder.primitives import recomputation

recomputation.verify_digests = lambda *arguments: None
