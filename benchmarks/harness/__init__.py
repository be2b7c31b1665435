"""The code behind local.py, cluster.py, storm.py and report.py."""
