"""Cuts a job's `model` into layers, each of which runs the model's own `forward` with only its own weights.

    hollow.py, deferred.py   build the model without memory, and give one layer's weights their initial values
    shell.py, values.py      run `forward`, see its calls, and describe their results
    trial.py, finding.py     find the cuts in the preflight, and compare the layers with the whole model
    piece.py, replay.py      are a layer and its pass

Start with replay.py.
"""
