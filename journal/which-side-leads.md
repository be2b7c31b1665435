# Which side of a cut leads

**Problem.** If both sides of a lasting cut reach etcd, only one has a coordinator. Three rules let a host replace a live one: its claim is weak, it yields to a larger side's doubt, or the host remembers a larger run. The first favours a side that can train, and the other two a larger side, so they formed a cycle. Seeds 61791 and 90157 each had 34 elections.

**Decision.** One test comes before all three rules: `Watcher.defers_to`. A coordinator is *halted* if it is paused, or if a failing store holds up its restore or its record of a dispute. It says so in its claim, and to its hosts. They remember it until another coordinator answers them or they start a worker. A halted side replaces no live coordinator that is not halted.

**Options.**

| option | outcome |
|---|---|
| Never yield to a doubt. | Both seeds pass, but a coordinator that reaches only etcd would keep the leadership for longer. |
| Remember the `paused` event. | Not built. A side without the store has no such event, and each of its hosts would have to win once to find out. |
| Replace the three rules with one rank, of which only a strictly higher one wins. | Not built. A halted side without a coordinator never learns that its store is back, so two halted sides must take turns. They do, with a backoff. |

**Costs.** A host's memory can be out of date. If the larger side's store comes back while the smaller side trains, the larger side stays idle until the cut heals. A host that has seen its side train challenges a halted claim after 0.8 deadlines, not one.

**Not covered.** A side that trains but cannot save is not halted. It keeps the leadership if it is the larger one. Replacing it would give up the steps that only it holds.
