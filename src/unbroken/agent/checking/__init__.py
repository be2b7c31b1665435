"""How a host checks the job.

job_checks         the stages of the start that check the job, and compare it with the run
preflight_runner/  runs the checks of the preflight package in short-lived processes
spot_checks/       the processes that recompute samples of the workers' results
"""
