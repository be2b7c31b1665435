"""Spot checks: a separate process recomputes samples of the workers' results, to catch a wrong gradient.

dispatcher        runs in the agent: starts checkers, and passes samples and answers between them and the workers
checker           the checker process
source_snapshot   lets a checker import the job's files as they were when the agent started
"""
