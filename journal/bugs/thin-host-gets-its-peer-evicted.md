# A host with a very thin link can get a healthy peer evicted

Severity: broken promise. Status: open.

**How it showed.** In one of five runs with one link at 1 Mbit/s, a healthy worker was evicted as cut off from that host, which was already out of the layout.

**Found by.** An independent tester of [the rule for thin links](../thin-links.md).

**Cause.** A link that loses most packets looks like a cut. The choice between a cut's two ends ignores whether a worker has a place.

**Fix.** None was tried. Prefer the end without a place.

**Test.** None yet, since it has not repeated.
