"""Starts and restarts one machine's processes."""
