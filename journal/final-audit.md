# The final audit: two clusters of 32 hosts

The code had changed since both earlier audits ([audit.md](audit.md), [second-audit.md](second-audit.md)), and its last fixes were made for the faults that those audits inject. So instead of repeating them, we had a third written
from README.md, SECURITY.md and docs/, by someone who read neither the source, the tests nor this journal. It ran three rounds of about 560 faults each on 74 machines.
No round had a wrong bit, a lost checkpoint or a missing step. Two rounds each failed one of the 19 checks: one because the documentation and the check were wrong, and one because a warning came late.

This audit's code, its record and its list of promises with their checks (`promises.md`) are in `tests/final_audit/` at commit fae5830. [One harness](one-audit-harness.md) has since replaced them.

## Method

A round is four runs side by side, on 74 virtual machines with AMD EPYC processors, for about 14 minutes:

- Two clusters, one with relays (`--fan-in=10`, seed 7305) and one without (7306). Each has 32 one-core hosts with a busy
  loop on every one, three etcd machines and SeaweedFS. They train 1,500 steps in four stages, and write a checkpoint after every fifth.
- Two lone machines with `unbroken run` on a local directory, for 800 steps. Each loses power, and its unsynced writes, seven times.

Each cluster first loses the power of three hosts, and then of all hosts and etcd. Then come 41 episodes in a seeded order: kills,
freezes, SIGTERM, one-way and two-way cuts, network splits, old and empty disks, clock jumps of up to two hours, a full disk under the
store and under half the hosts, a slow store, 3% packet loss, a pause and lost stages. Many episodes are pairs of faults. Six freeze a worker,
and 1 to 3 s later kill or stop the coordinator's host. Those get no more than the plain deadline, counted from the freeze.

The job records its own examples, and its weights after every update. An observer reads each checkpoint back with plain safetensors.
Both are compared with `reference`, so the system's own hashes are not the only evidence. The 19 checks and their limits
were written before any run on real machines, and `test_final_audit.py` shows that each can fail.

## Rounds

| round | commit | faults, counted by machine | checkpoints read back | evictions held to 5 s | the longest | result |
|---|---|---|---|---|---|---|
| rehearsal: 16 hosts and a lone machine | `b94d904` | 187 | 455 | 52 | 4.35 s | passed |
| 1 | `cbd48c0` | 557 | 923 | 114 | 4.54 s | **failed** one check, `restores` |
| 2, with that check replaced | `cbd48c0` | 564 | 913 | 145 | 4.45 s | passed |
| 3 | `098c823` | 558 | 917 | 145 | 4.47 s | **failed** one check, `saves_go_on` |

No round had a wrong bit, a lost checkpoint, a missing step or a wrong exit status. Seeds, times and limits were the same in all
full rounds. The record at fae5830 is the last round's, with the machines' names, addresses and paths changed. A few dozen evictions a round fall under the documents' exceptions, and have
longer limits. The slowest of those took 7.4 s, when the coordinator was killed while etcd was down for five more seconds.

## Findings

**The warning about a full store comes late, and gives the wrong reason** (round 3, without relays; [fixed since](store-trouble.md), and not audited again). The store's disk was full for 20 s.
No checkpoint was written, and the first warning came after 20.5 s. It said that the store "does not answer", though the store answered listings throughout.
Training continued, and checkpoints resumed 6 s after there was room. The documentation promises a warning but names no time. The check asks for one
while the disk is still full, and we have left the check so. In rounds 1 and 2 the same fault got its warning after 16.2 s, so the delay is not new in `098c823`.
In the other cluster the warning took 0.2 to 1.2 s. The test of the record expected this one finding, and no other.

The cause was the coordinator's rate limit (`warn` in `coordinator/effects.py`), which allowed one warning about the store in six deadlines. The previous episode, a clock jump, had its last warning at 484.51 s, and
the full disk's came at 514.52 s. The fix is to reset that limit once a checkpoint is committed, and to give the warning that checkpoints lack a writer a limit of its own.
The fix was made after this audit, so the record still has the finding.

**A stage was killed, and no `restored` event followed** (round 1, with relays). All five listed holders of the last layer were
killed at once, and step 398 followed step 397 with the right bits, though the last checkpoint was of step 395. docs/failures.md said that the
run goes back to the checkpoint. The cause is **inferred, not seen**: the next layout's generation was two higher, where it was one higher in the five
other such faults that we had by then. So a change of layout had begun at the end of step 397, 50 ms before the kill, and had
already copied the layer to a worker that no event listed yet. A newcomer was up too. The code continues without a restore only if a live worker vouches
for every layer by hash.

The document now says so, and the check was replaced (`6ab6db0`): `restored` may be missing only if such a copy can have existed
and no step is computed again. Its reviewer found that this excused a silent restore just after a checkpoint, and closed that gap (`39ecade`).
Round 1's record passes the new check, but the round counts as failed. The later rounds did not need the exception.

**A crash can look like a freeze.** In the same instant, one killed worker was evicted only after 4.0 s of silence, not "as soon as its
connection closes". Three of the killed hosts were relays, and we infer that this worker's relay was one of them. No check failed, and the document now says so.

## Wrong guesses

- We first attributed the missing `restored` to the last layer itself, whose only weight is tied to the first layer's. The code has no such special case, and
  the other cluster did restore when it lost the same layer.
- SeaweedFS accepted no write for the 25 s that we watched after its whole disk had been full. With its index on another disk it
  recovers at once, so the audit fills only the disk with its volumes. We guessed that it also turns read-only if its periodic check finds the disk full. So we
  chose seeds, before any run with them, that keep this fault away from each whole minute of its uptime.
- In the rehearsals on one machine, process ids were reused after a loss of power, so the checker mistook the preflight's trial updates before step 1
  for a worker's updates. The job's records are now read separately for each start.

## Limits

The model is tiny, and sleeps to keep pace with the script of faults, so this audit says nothing about speed or large checkpoints. Each seed is one order of
faults. The S3 store never lost power. Bit flips and attackers were not tried.
