"""Cuts a model into layers, each of which runs the model's own `forward` with only its own weights.

    shell.py                 runs `forward` for one layer. The rest is for a job's `model`:
    building.py              calls the builder, and readies the module as a plain loop would
    older_builds.py          keeps a stored run's choice about `init_weights`
    deferrable.py            lists the operations that may wait until a weight is needed
    hollow.py, deferred.py   build the model without memory, and give one layer's weights their initial values
    calls.py, values.py      see the calls in `forward`, and describe their results
    trial.py, finding.py     find the cuts in the preflight, and compare the layers with the whole model
    piece.py, replay.py      are a layer and its pass. passing.py chooses what it passes on
    reach.py, changes.py     see what a pass changes in objects, and log, hide or undo it, by the trial's roles.py
    generators.py            refuses a generator's state that crosses a cut

Start with replay.py.
"""
