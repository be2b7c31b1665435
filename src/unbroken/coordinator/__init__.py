"""Membership and commit: a pure state machine in a thin shell."""
