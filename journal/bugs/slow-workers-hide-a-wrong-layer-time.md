# If only slow workers held a layer whose time was too long, the layout could change for ever

Severity: broken promise. Status: fixed.

**How it showed.** With made-up times, three of six workers were three times slower, and the profile was wrong for two of four layers. In one of six draws of the noise,
two slow workers changed places in every second step. It costs time, and no bits.

**Cause.** The planner gives the slow workers the small stage. Its layer's time is still three times too long, so they seem healthy there, and the layer seems right.
The slow worker of the other stage is then exchanged for one of them.

**Fix.** `layer_drift.py` compares a worker's first two samples in a new layer with its last ones before the move. If two workers are both faster there, the layer's time is corrected.
A worker that recovers looks the same only if it does so at the moment of its move. In 24 draws of 15% noise, steps 201 to 400 had up to 100 new layouts before, and have up to 17 now. With a right profile, that noise causes up to 10.

**Test.** `tests/coordinator/test_layer_drift.py::test_the_layout_settles_although_only_slow_workers_hold_a_layer_whose_time_is_too_long`.

**Cost.** None.
