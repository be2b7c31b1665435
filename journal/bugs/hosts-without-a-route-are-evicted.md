# Where hosts take turns at the coordinator, a healthy one that had lost its relays was evicted

Severity: broken promise. Status: fixed.

**How it showed.** Three of the simulation's 500 seeds with 36 to 44 hosts evicted a worker that no fault had touched. `bbf2f81a` has no turns.

| seed | cause | fix |
|---|---|---|
| 6500000264 | One of a host's two relays was dead, and the other was cut off from the coordinator. A live relay kept the host from looking further for two deadlines. | A stranded host with fewer than two live relays asks more of them. It still dials the coordinator only if none lives. |
| 6500000482 | All hosts were stopped and started again. The successor counted its dead relays for a whole deadline, and appointed none. Two thirds of the hosts waited for their turns. | If no inherited relay has come within 0.4 deadlines, it appoints a full set. The old ones stay listed, since they may only be on cold paths. |
| 6500000213 | A relay's host was cut off from the coordinator's, returned by another relay, and was then cut off from the worker beside the coordinator. The tie went by name. | It goes against the end that has lately been silent. |

**Test.** `tests/agent/test_relays.py::test_a_host_whose_last_live_relay_hears_no_coordinator_finds_one_that_does`,
`tests/agent/test_relays.py::test_a_successor_that_hears_none_of_its_relays_appoints_others_well_within_a_deadline` and
`tests/simulation/test_regressions.py::test_a_cut_goes_against_the_end_that_has_lately_been_silent`.
