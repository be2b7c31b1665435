"""Runs a schedule, exchanges gradients, catches up and takes snapshots."""
