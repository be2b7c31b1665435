# If only slow workers hold a layer whose time is too long, the layout can change for ever

Severity: broken promise. Status: open.

**How it showed.** With made-up times, three of six workers were three times slower, and the profile was wrong for two of four layers. In one of six draws of the noise,
two slow workers changed places in every second step. It costs time, and no bits.

**Cause.** The planner gives the slow workers the small stage. Its layer's time is still three times too long, so they seem healthy there, and the layer seems right.
The slow worker of the other stage is then exchanged for one of them.

**Fix.** None yet. `layer_drift.py` could compare a worker's error in this layer with its error in the layers that it ran before. It would have to tell that from a worker that has recovered.

**Test.** `tests/coordinator/test_layer_drift.py::test_the_layout_settles_although_only_slow_workers_hold_a_layer_whose_time_is_too_long`, expected to fail.

**Cost.** None.
