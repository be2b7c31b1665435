"""Runs with relays. All between a worker and the rules of its coordinator is the real code here, but for ZeroMQ."""
