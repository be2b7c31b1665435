"""A read-only page and Prometheus metrics, made from a run's store alone."""
