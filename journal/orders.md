# Orders to a live run

**Problem.** A live run could not be told to save, and stopping it took a signal on each of its hosts. `unbroken save`, `stop` and `drain`
must work from any machine that has the token and the store, also while there is no coordinator.

**Result.** An order is a signed file in `orders/LAUNCH/`. The coordinator lists that folder once a second, and answers in the status that it writes anyway.
`save` makes a checkpoint due. `stop` and `drain` make hosts send themselves SIGTERM, so there is still one way to stop.

[A later entry](what-an-order-owes.md) replaces what this one says about the steps that an order owes.

## Options

Only the last was built. The others failed on paper.

| way | why not |
|---|---|
| A connection to the coordinator | `run` listens on loopback, and a login node often reaches the store but not the hosts' ports. The command would have to follow elections, and the order would die with its coordinator. |
| A key in etcd | The etcd of `run` is on loopback, and a run trains on without its etcd. |
| Every host reads the store | A thousand requests a second, for something that happens once a day. |
| An entry in the ledger | The ledger is for good, and is not signed. An order must be able to go away. |
| **A file that the coordinator reads** | One listing a second, whatever the number of hosts. While an order to leave stands, one small message a second for each host that it concerns. |

## Details that matter

- **The coordinator keeps nothing.** It acts on every standing order at each reading, so a successor just carries on. It first waits for its layout or its pause.
  Otherwise it would stop the first few hosts that found it, see no worker left, and record that the run had stopped.
- **`save` reports what the ledger has,** never what the coordinator says. The answer only names the step that the run held. If the run then loses its state, that step is lowered,
  since someone who asks for a checkpoint now does not want to wait until the lost steps are computed again.
- **`--keep` is appended by the command, for the newest checkpoint.** With `--save-every 1`, a named step could be pruned before the entry. The newest never is, and the append is a compare-and-swap.
- **The command resolves HOST, once.** If each coordinator resolved a machine's name, the successor of a drained coordinator would also drain the host that a scheduler had started in its place.
- **An accepted order to leave stays in the store,** as a signal stays pending for a frozen process. The launch's id is in its path and its key, so a resume ignores it, and the next order deletes it.
- **A token that `run` made is known to nobody.** The run leaves a derived key in the user's state folder, which can sign orders to that launch and nothing else.
  We rejected unsigned orders for such runs, since a shared directory has other writers.
- **`stop` waits for the lock on the directory,** or `unbroken stop DIR && unbroken run ...` would be refused by the host that is still exiting.

## Measurements

A tiny job on three cores, from the command's start to its exit. Most of it is the wait for the next reading of the orders and the next status.

| run | `save` | `stop` | `drain` |
|---|---|---|---|
| `run` with one worker | 1.0 to 1.1 s, and 3.0 s with a frozen coordinator | 1.5 to 2.4 s | 1.5 s |
| nine hosts, two of them relays | 1.8 to 2.0 s | 3.6 s, with one host frozen | 2.8 to 3.3 s |

The frozen host woke after the stop, and exited 2.8 s later. Exit 2 comes at once for a run that has ended, and for a killed run only once `status` calls it dead.
Nothing was measured on hundreds of hosts.
