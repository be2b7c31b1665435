"""Runs with relays. Everything between a worker and its coordinator is the real code here, except for ZeroMQ."""
