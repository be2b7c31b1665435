"""Cuts a model into layers, each of which runs the model's own `forward` with only its own weights.

    shell.py                 runs `forward` for one layer. The rest is for a job's `model`:
    building.py, modes.py    call the builder, and ready the module as a plain loop would
    older_builds.py          keeps a stored run's choice about `init_weights`
    builder_threads.py       gives a weight its values before another thread uses it
    deferrable.py            lists the operations that may wait until a weight is needed
    hollow.py, deferred.py   build the model without memory, and give one layer's weights their initial values
    calls.py, values.py      see the calls in `forward`, and describe their results
    trial.py, finding.py     find the cuts in the preflight, and compare the layers with the whole model
    piece.py, replay.py      are a layer and its pass. passing.py chooses what it passes on
    shared_replay.py         lets consecutive layers share one replay, if twins.py finds their blocks alike
    given_objects.py         gives such a layer's calls its own tensors within their arguments

A pass may change objects too:

    objects.py, reach.py     find them and compare them. named_code.py and state.py say who could read a change
    snapshot.py              is the quick part of that. opaque.py watches what cannot be compared
    changes.py, effects.py   put a call's changes into the log, or hide them (hidden.py, unknown.py)
    roles.py                 learns in the trial which to log
    undoing.py               undoes what `forward` had no time to put back
    generators.py            refuses a generator's state that crosses a cut, and backward_reads.py a hook's variable
    older_cuts.py            stops a stored run where its layers used to compute something else

Start with replay.py.
"""
