# What an order owes

**Problem.** Testers turned machines off after `drain` had exited 0, and lost steps. `stop` was undone by hosts that it had not reached, and `save` lowered its step after a restore.
[The first design](orders.md) had asked whether anything was still in the way. Whatever it could not see counted as done.

**Result.** An order owes the highest step that the launch has reported. `observe/debts.py` says what pays it.

| order | evidence |
|---|---|
| `save` | The ledger has a checkpoint of that step or a later one. |
| `stop` | The same, for all steps up to the end, and the ledger has a `Stop`. |
| `drain` | The host has said that it is exiting with no worker left. And the step is saved, or a coordinator on another host trains on from it without that host. |

**It deleted** the `min` that lowered the answer, the answer "cannot tell", the test that a host is missing from the status, and the three commands' own tests of how the run had ended.

## Options

| question | tried on paper | chosen |
|---|---|---|
| Who knows the highest step? | The coordinator's log forgets it in a failover, and the workers forget it if all are killed. The status lags by a second. | All three, and the hosts. A host sends its step only around a change of coordinator, since an unchanged heartbeat is much cheaper. |
| What shows that a host has left? | The coordinator's `Shutdown` has three paths, and a host without workers gets none. A receipt in the store fails for a host that is drained because it lacks the store. | The host's last heartbeat. It repeats that for up to two deadlines, until the status has it. At first the coordinator confirmed it at once, and 1 of 40 simulated failovers lost the word. |
| Should `drain` always save? | The ledger alone would then be the evidence. But each drain would cost a checkpoint, and none would work with a full store. | Only if the run pauses. |
| When does a stop fence its launch? | At once: a frozen holder of unsaved steps could then never save them. For all writes: hosts that are winding up would lose their last evidence. | Only checkpoints are refused, and only once the stop's step is saved. |
| Which hosts began before a stop? | A look at the ledger at the start comes after seconds of imports, and a tester's host was stopped within them. Clocks may differ. | Either is enough. A wrong clock can at worst end a host that its scheduler then restarts. |
| Wait for a lost host, or give up? | A frozen host may wake and save, but a dead one would make a script wait for ever. | 30 s, with a note at once. Then exit 1 if steps are at stake, and 2 if the run merely has no such host any more. |

## Silence, in both directions

A tester of 0.4.0 found five more cases in which a command took silence for an answer.

| case | now |
|---|---|
| The smaller side of a split has the store, and pauses. | If its silent workers could train by themselves, it answers that it is unsure, and no checkpoint pays until they are back or replaced. My first rule asked whether it had lost state, and failed on real hosts: a witness had it all. My second doubted every silent worker, and the audit got a needless exit 1: those that followed this coordinator cannot elect another while it has etcd. A `stop` waits six deadlines for the other side. |
| The run is silent, seen from a machine that reaches only the store. | Only on the coordinator's machine is a refused port a death. Elsewhere the command waits twelve deadlines, and exits 1. |
| A coordinator leaves while etcd is away, and records a stop. | The commands and `status` watch the other hosts' beacon for three seconds. |
| The store is away as the command begins, or at Ctrl-C. | It waits. A withdrawal gets ten seconds, and then a warning. |
| All workers hang, and a new coordinator waits two deadlines before it reads orders. | It reads them once all hosts and workers are back. |

## What stays

If both sides of a split can train and only one has the store, that side answers for its own steps. It cannot tell the others from dead hosts, and to wait for those would block every order after any silent loss.

A host that has etcd and the whole model, but not the store, cannot learn of a stop. It computes steps that it can neither save nor record, and exits when the store is back.
Making every election wait for the store would stall a failover during each outage of the store.
