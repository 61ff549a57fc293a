"""Clusters whose nodes run in the jobs of a batch scheduler."""
