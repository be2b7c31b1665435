# A layer that acts on the clock or on a changing file, rarely or only later, is not exact and may go unnoticed

Severity: wrong answer. Status: cannot be fixed.

A layer's own calls of a clock, and the texts that it reads, [are followed now](../outside.md). This entry holds for what that reading cannot see.

**How it showed.** It is a documented limit. A layer that doubles its output at one instant in a million passes the preflight, and a spot check samples that micro-batch only by chance.

**Found by.** Not recorded.

**Cause.** Such a layer is no function of the job and the step, so no run of it can be exact, and the only remedy is to find it. Until it acts, it cannot be told from a
sound layer that times itself or logs. Whether a program will ever act on what it reads is undecidable, and the same goes for hidden state that acts only on a rare input.

**Fix.** None in general. Shifting `time.time` by 32 powers of two, as the check of counters does with counts, found one of four such layers: it missed `from time import time`,
`datetime.now` and the instant in a million. It would also write false times into a sound job's logs. Refusing every layer that reads a clock would refuse those sound jobs.
Computing every micro-batch twice would double the cost, and still miss a date or a file on which both copies agree. What remains is the
[spot checks](../details/spot-checks.md), which find a layer that acts often.
An independent reader has checked this argument.

An independent audit agrees that no check can find every such layer, since one that acts at a single instant computes what a sound layer does at all others.
One part is now found: a layer that keeps a reading of `time.time`, `time.monotonic` or `time.perf_counter` as a float. The preflight moves it back by a minute, an hour, a day
and a year, and refuses the layer if a result changes (the cases "a start time" of `test_each_is_refused_with_the_layer_and_the_reason`).
A start also compares [the variables that a layer reads, and the files of its first pass](changed-environment-is-accepted.md). Pinning every file that a pass opens [stopped a sound job](file-of-a-later-pass-is-not-pinned.md).

Nor can the run notice it before the step counts. All that it can observe is the reads and the results of the passes that it makes. Take a layer that doubles its output on one day, and a sound one that logs
the date and doubles its output in just the steps that fall on that day. Every pass made that day has the same reads and results for both. Only another clock would tell them apart, and no finite number of
false clocks finds every instant. Where two passes do disagree, the spot checks compare one micro-batch of every layer in every step, and `--checks all` compares all before the vote.

**Test.** `tests/preflight/test_hidden_state.py::test_a_layer_that_will_act_on_the_clock_is_refused` shows the part that is found.

**Cost.** One more process and about ten passes in the preflight, for a layer that keeps a time.
