"""Tools that read a run's directory: status, history, verify, export, replay, dashboards. None steers the run."""
