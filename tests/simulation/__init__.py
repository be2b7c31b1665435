"""A seeded simulation of whole runs around the real state machines. See journal/simulation.md."""
