"""Measurements on separate hosts: the code behind cluster.py."""
