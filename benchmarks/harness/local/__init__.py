"""Measurements on one machine: the sub-commands of local.py, and `storm.py scale`."""
