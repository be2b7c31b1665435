"""Measures a job: the time, memory and hashes of each layer."""
