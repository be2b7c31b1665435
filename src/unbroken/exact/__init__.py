"""Arithmetic whose result does not depend on the layout."""
