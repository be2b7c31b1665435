"""Readers of a run's record. They steer nothing."""
