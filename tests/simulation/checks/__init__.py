"""The invariants that every simulated run is checked against, while it runs. A broken one raises `Violation`."""
