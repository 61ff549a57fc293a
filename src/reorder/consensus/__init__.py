"""A replicated log on disk, which knows nothing of what its entries mean."""
