"""Fault injection for real processes on one machine. Start reading at experiment.py."""
