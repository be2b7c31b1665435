"""Checks during the run, for what only rare inputs, late steps or a faulty machine reveal. Start at recompute.py."""
