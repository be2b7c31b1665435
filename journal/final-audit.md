# The final audit

The code had changed under both earlier audits, and its last fixes were made for their faults. So a third was written
afresh from README.md, SECURITY.md and docs/, by someone who read neither the source, the tests nor this journal.
[promises.md](../tests/final_audit/promises.md) lists each promise with its check, what is not checked, and how to run it.

## Method

A round is four runs side by side, on 74 virtual machines with AMD EPYC processors, for about 14 minutes:

- Two clusters, one with relays (`--fan-in=10`, seed 7305) and one without (7306). Each has 32 one-core hosts with a busy
  loop on every one, three etcd machines and SeaweedFS. They train 1,500 steps in four stages, and save every fifth.
- Two lone machines with `unbroken run` on a local directory, for 800 steps. Each loses power, and its unsynced writes, seven times.

Each cluster loses the power of three hosts, and then of all hosts and etcd. Then come 41 episodes in a seeded order: kills,
freezes, SIGTERM, cuts one way and both, splits, old and empty disks, clock jumps of up to two hours, a full disk under the
store and under half the hosts, a slow store, 3% packet loss, a pause and lost stages. Many are pairs. Six freeze a worker,
and 1 to 3 s later kill or stop the coordinator's host. Those get no more than the plain deadline, from the freeze.

The job notes its own examples, and its weights after every update. A watcher reads each save back with plain safetensors.
Both are compared with `reference`, so the system's own hashes are not the only witness. The 19 checks and their limits
were written before any run on real machines, and `test_final_audit.py` shows that each can fail.

## Rounds

| round | commit | faults, counted by machine | saves read back | evictions held to 5 s | the longest | result |
|---|---|---|---|---|---|---|
| rehearsal: 16 hosts and a lone one | `b94d904` | 187 | 455 | 52 | 4.35 s | passed |
| 1 | `cbd48c0` | 557 | 923 | 114 | 4.54 s | **failed** one check, `restores` |
| 2, with that check replaced | `cbd48c0` | 564 | 913 | 145 | 4.45 s | passed |
| 3 | `098c823` | 558 | 917 | 145 | 4.47 s | **failed** one check, `saves_go_on` |

No round had a wrong bit, a lost save, a missing step or a wrong exit status. Seeds, times and limits were the same in all
full rounds. The committed record is the last round's, with the machines' names, addresses and paths changed. A few dozen evictions a round fall under the documents' exceptions, and have
longer limits. The slowest of those took 7.4 s, when the coordinator was killed while etcd was down for five more seconds.

## Findings

**A full store is warned of late, and for the wrong reason** (round 3, without relays; [mended since](store-trouble.md), and not audited again). The store's disk was full for 20 s.
No save was made, and the first warning came after 20.5 s. It said that the store "does not answer", though it answered listings throughout.
Training went on, and saves came back 6 s after there was room. docs/saves.md promises a warning but names no time; the check asks for one
while the disk is still full, and we have left it so. In rounds 1 and 2 the same fault was warned of after 16.2 s, so the delay is not new in `098c823`.
In the other cluster it took 0.2 to 1.2 s. The test expects this one finding, and no other.

The cause is `Outbox.warn`, which allows one warning about the store in six deadlines. The episode before, a clock jump, had its last at 484.51 s, and
the full disk's came at 514.52 s. The mend is to forget that limit once a save is sealed, and to give "lack a writer" a limit of its own.
It was made after this audit, so the record still has the finding.

**A stage was killed, and nobody said `restored`** (round 1, with relays). All five listed holders of the last layer were
killed at once, and step 398 followed step 397 with the right bits, though the last save was of 395. docs/failures.md said that the
run goes back. The cause is **inferred, not seen**: the next layout's generation was two higher, where it was one higher in the five
other such faults that we had by then. So a change of layout had begun at the end of step 397, 50 ms before the kill, and had
already copied the layer to a worker that no event listed yet. A newcomer was up too. The code goes on only if a live worker vouches
for every layer by hash.

The document now says so, and the check was replaced (`6ab6db0`): `restored` may be missing only if such a copy can have existed
and no step is computed again. Its reviewer found that this excused a silent restore just after a save, and closed that (`39ecade`).
Round 1's record passes the new check, but the round counts as failed. The later rounds did not need the excuse.

**A crash can look like a freeze.** In the same instant, one killed worker was evicted only after 4.0 s of silence, not "as soon as its
connection closes". Three of the killed hosts were relays, and we take it that its own was one. No check failed, and the document now says so.

## Wrong guesses

- We first put the missing `restored` down to the layer, whose only weight is tied to the first. The code has no such case, and
  the other cluster did restore when it lost the same layer.
- SeaweedFS took no write for the 25 s that we watched after its whole disk had been full. With its index on another disk it
  recovers at once, so only its volumes are filled. We guessed that it also turns read-only if a full disk meets its periodic check, and
  chose seeds, before any run with them, that keep the fault away from a whole minute of its uptime.
- In the rehearsals on one machine, process numbers came round again after a loss of power, so the trials before step 1 were taken
  for a worker's updates. The job's notes are now read start by start.

## Limits

The model is tiny, and sleeps to keep pace with the script, so this says nothing of speed or of large saves. Each seed is one order of
faults. The S3 store never lost power. Bit flips and attackers were not tried.
