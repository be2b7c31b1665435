"""A folder that job.py puts on `sys.path`, for the one module in it."""
