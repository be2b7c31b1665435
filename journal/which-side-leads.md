# Which side of a cut leads

**Problem.** If both sides of a lasting cut reach etcd, only one has a coordinator. Three rules let a host replace a live one: its claim was weak, it yielded to a larger side's doubt, or the host remembered a larger run. The first favoured a side that can train, and the other two a larger side, so they formed a cycle. Seeds 61791 and 90157 each had 34 elections. No rule asked whether a side can save.

**Decision.** There is one order, `Rank`: can train, reaches the store, workers, and last seniority. There is also one way to replace a coordinator. A host's doubt carries its side's rank, and a live coordinator lets it stand only if that is strictly higher than its own.

A coordinator measures its rank (`coordinator/side.py`), and tells its hosts in each answer. A side without a coordinator can only estimate (`agent/following/standing.py`):

| part | estimate |
|---|---|
| workers | Those that the host remembers, less those that the claim's coordinator has. In the first deadline, at most those that a roll call has counted. |
| can train | Yes, unless its last coordinator found otherwise. That is forgotten when the host starts a worker, or gets back a store that was the cause. |
| reaches the store | Like the claim, unless its last coordinator lacked it. To be better than the claim, the host's own beacon must have worked for a deadline. |

An estimate that is too high wins one election, and is then replaced by the measurement. So each side has about one turn, and the best one then stays.

**Options.**

| option | outcome |
|---|---|
| Never yield to a doubt. | Both seeds pass, but a coordinator that reaches only etcd would keep the leadership for longer. |
| Keep the three rules, behind a test for a halted side. | Built first. Two halted sides took turns for ever, and a larger side without the store led, and never saved. |
| Count a side by roll calls alone. | Not built. A side without a watcher would count one host, and a host that misses only the coordinator would count everyone. |
| Compare a doubt only with the coordinator's present rank. | A store that was away for all let one cut-off host win. Its doubt had copied "reaches the store" from the claim just before that changed. So a doubt must beat the stored rank too. |
| Remember only the coordinator's last count. | If the workers were cut off just before their hosts, as on a flapping link, most hosts remembered a run of one worker, and never took over. They now take its highest recent count. |
| Call a coordinator a newcomer if it has no predecessor. | In seed 45000000230 an unreachable newcomer won twice in a row. The members took its worker for one of theirs, and stood idle. A rank now names the earliest term that its side goes back to. |
| Let hosts that still have a coordinator, which lacks etcd, replace an unreachable newcomer. | Three tests of failovers failed, since that ended a sound coordinator. Such hosts doubt with the lowest rank. |

**Costs.**

- A larger side without the store stands idle while a smaller one trains and saves. Steps that only it holds may be computed twice.
- If no side can train, and some workers are on neither of two sides, each side tries again every four deadlines. Nothing else would show that it has been joined by those workers. These elections interrupt no training.
- If the beacon works where the coordinator's requests fail, a side's turns repeat, each after twice the time.
- A host that has never had a coordinator counts no workers, so it replaces only one that cannot train or save.
- The claim is written whenever the number of workers in touch changes, at most once in each renewal.
