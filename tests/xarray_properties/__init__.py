"""Seeded properties of the patches of xarray. tests/integration/test_xarray_patches.py runs them.

A property takes a Draw and returns a result. It runs twice with one seed: on NumPy data with unpatched
xarray, and on a cluster. Both runs must return the same.
"""
