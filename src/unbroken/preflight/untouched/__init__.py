"""Compares the layers of a job's `model` with the module itself. Every other check sees only the layers.

    comparison.py   picks the micro-batches, says what could not be compared, and refuses a difference
    sides.py        runs the module, or its chain of layers, on those micro-batches
    weights.py      gives both sides the same noisy weights
    sketches.py     reduces each gradient to a few numbers as it arrives
    saved.py        keeps on disk the activations for which memory has no room

Start with comparison.py. journal/untouched-module.md has the trials.
"""
