# `unbroken plan` is about 20% too hopeful on separate hosts

Severity: broken promise. Status: open.

**How it showed.** On separate hosts, steps took about a fifth longer than `unbroken plan` had said.

**Found by.** Our own runs on a cluster.

**Cause.** It times the layers on one host, with no traffic. On a real host [the network uses the same core](../network-price.md). A live run corrects its times after the first steps (coordinator/balancer/calibration.py), but the command has no steps to learn from.

**Fix.** None was tried. Price the processor time that traffic takes from the passes, or print a range.

**Test.** None yet. It takes a cluster and the real clock.
