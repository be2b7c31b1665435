"""Says where a run's time went: `report.py breakdown`. steps.py reads the traces, and hosts.py a cluster's samples."""
