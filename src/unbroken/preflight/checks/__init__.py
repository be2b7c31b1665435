"""Checks that raise `Refused` before step 1 for a job that cannot be exact, or would differ from a plain loop."""
