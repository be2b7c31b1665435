"""The host's processes.

fork_client, fork_server   start every process by forking one that has already imported PyTorch
first_imports              what that one does first, so that each of them is smaller
worker_processes           starts, watches and restarts the workers; `core_rotation` evens out their speeds
job_processes, linux       keep the job's processes, and ours, from outliving their agent
"""
