"""A fuzzer of jobs: each generated job is refused, is stopped, or trains as the plain loop does in every layout."""
