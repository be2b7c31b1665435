"""A deterministic simulation of whole runs, in which the real coordinator and the real workers meet injected faults.

One seed decides everything: the job, the hosts, the faults and every latency. Start reading at run.py.

- world.py has simulated time, processes and threads. scenario.py derives a run's parameters from its seed.
- coordinator.py, storage_thread.py, worker.py and host.py replace the I/O loops around the real state machines.
- instrumented.py runs the real trainer on the stand-ins in arithmetic.py, transport.py, store.py and system.py.
- fault_schedule.py decides when faults occur, and faults.py what they do. script.py lets a test decide instead.
- checks/ has the invariants, and planted.py the bugs which prove that each check can fail.
- relayed/ adds the real agents' connections and relays, over a model of TCP.

journal/simulation.md and journal/simulating-the-real-worker.md give the reasons and the results.
"""
