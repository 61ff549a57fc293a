"""Derivatives, integrals, interpolation and fits along an axis."""
