"""Profiles a job, refuses it if it cannot be trained exactly, and fingerprints it. Spot checks go on during the run.

Before step 1, agent/checking/preflight_runner calls these modules in this order, mostly in short-lived processes:
    1. profiling/probe.py       times, measures and hashes one layer at a time, with profiling/passes.py, and applies
                                checks/layers.py to the layer; checks/whole_model.py then finds out whether a layer's
                                optimizer needs stand-ins for the other layers
    2. checks/dataset.py        hashes a sample of the examples, and reads them again in another order
    3. checks/plain_loop.py     runs the layers as one plain PyTorch loop, with checks/hooks.py and
                                checks/shared_storage.py, and again in isolation; checks/comparison.py compares the two
    4. profiling/assembly.py    combines it all into a profile for the planner (profile.py), and a fingerprint that
                                every host and every resume must match (fingerprint.py)

During the run, agent/checking/spot_checks gives samples of the workers' passes and updates to spot_checks/recompute.py.
"""
