# An update counts only with its evidence

**Problem.** A state was trusted unless somebody remembered an objection, and objections died with their holders. Four kinds of memory had been added, one bug at a time:
lists of condemned workers, ties in the history, bars in the hosts' rosters, and a message to barred workers. Two known issues still ended in wrong bits.

**Result.** A state needs a witness, and objections go to the ledger first. The four kinds of memory are gone. A finding that singles out a machine takes the run back without a user.

## Both hashes

A worker's state is *unconfirmed* from its update until it hears that the hashes match. After a quiesce, an unconfirmed state counts only if another party shows the same hashes, or the history has them.

| option | why not |
|---|---|
| Trust it if the store shows no tie, as before. | The survivor and the store look the same after a sound update and after a tie that nobody recorded. |
| Demand both hashes of any two workers. | A kill in the update of a run on one machine would cost a restore, and buy nothing: that machine has no witness anyway. |
| Demand them between machines, and between any workers after a failover. | Chosen. After a failover, the last coordinator may have seen a tie, also within one machine. |

An unconfirmed state is treated as missing before it is dropped. So the run waits for a witness that is only slow to find the new coordinator, or whose connection was reset, as it does for the last holder of a layer.
It also waits for the store's first answer, since a restore would need that anyway. The survivor gets no blame and no `evicted` event.

A wrong guess: we first let a successor judge the unconfirmed update against the open tie. It then counted one wrong update as two attempts, and paused a run that one more attempt would have settled.

## The ledger

Training waits until the ledger has a mismatch. We first kept a mismatch only until its step was saved, and wrote a bar when it was made, one step later. The simulation killed all hosts in between, and the faulty one then trained alone.
Now a mismatch outlasts the checkpoint of its step, and a worker that is proved wrong for the second time gets its entry together with that mismatch.

A new coordinator could wait for the ledger before any layout with a stage on one machine. But every stage of a run on one machine is such a stage, so no failover would get past an outage of the store.
Instead a worker is *vetted* while it has trained without a break since a coordinator read the ledger. It loses that with its state, or on hearing of a mismatch on its machine. Only a stage with no vetted worker waits.
A vetted worker that was cut off before a mismatch of its machine can so train on while the store is away. Each step's event says since when a lone machine has done that.
The coordinator that reads the ledger puts those steps in doubt, before any of them is saved. We thought of keeping that step in the record of blame, but an idle worker's old copy would then raise the doubt long after.

A machine's bar at first ended with its hosts, so that a user could mend and restart it. But a scheduler restarts a host that nobody has mended, and that one trained alone with wrong bits. The bar now covers every host on the machine.

## A simpler rule for ties, which lost

We meant to shrink `ties.py` to one rule: a majority wins, and a tie is computed again and then stops the run. So we took out what goes beyond it: workers that change places so that a third party computes the
disputed result, the ranking of layouts that only repeat a tie, and the exception for a side that has won another dispute. That saved 40 lines. No wrong bit appeared, but 50 of 394 scripted cases, in 13 tests, then failed or paused
although enough sound hosts were there. In some of those, a single passing error and a restart ended the run. We kept the layouts' part. The rest of the file decides which results count, and each rule there has a test with wrong bits.

## Going back by itself

Whoever writes a finding to the ledger decides, from the ledger alone, between a `Doubt` and a `GoBack`. That needs no coordinator, and leaves no moment between two entries in which hosts could exit.

- A NaN singles out a machine if the second attempt did without it.
- A spot check does if two machines agree against a third. Two that both dispute a worker's result are not enough: a layer with a cache differs from every fresh process. So the worker's own checker must repeat its bits.
- Going back drops the later checkpoints. So a run whose safe checkpoint is missing or damaged stops instead, and leaves the choice to the user.
  Each host that records the finding reads that whole checkpoint, which will be slow with many hosts and a large model. We first went back blindly, and an audit lost every checkpoint that way.
- A job whose results depend on the machine or on chance would get one machine barred after another. So the run never goes back to the same checkpoint twice. The price is that two machines which go wrong together stop the run.

In a pipeline's first and last stage, a worker has one neighbour, and could never ask a third machine. It now asks any worker of the layout.

## Skipped steps

With `on_nonfinite="skip"`, a faulty machine's NaN would drop a good step. So the step is computed again with that layer on other machines, and is skipped only if they get a NaN too.
We first derived that layout from the last one, which [any fault undid](bugs/fault-while-a-skip-is-confirmed.md). It now follows from the layer alone.
Stopping remains the default: a machine that is alone has no such check, and a run that has diverged would skip all its remaining steps and end with status 0.

## The all-reduce

We had written that replicas compare every sum. An independent audit showed that they compare only copies: one worker adds up each slice, and sends it to the others. A machine that added wrongly in every step went unnoticed.
Now each vote carries the wrapping sum of the worker's own elements, less that of the slices it has summed, and these must cancel. That takes one more read of the bucket, at 0.33 ns an element on one core: by arithmetic, about 0.1% of a benchmark's step. It joins the checksums of the links between stages,
so a failure is handled as a garbled tensor. That left the rounding of a total unchecked, and a worker's own additions. The checksum [now covers them too](checked-sums.md).

## The coordinator's result

The coordinator alone computes a step's count, norm and clipping factor, whether the step is skipped, and which parameters had no gradient. All replicas apply the same mistake, so no hash shows it.

| option | why not |
|---|---|
| Send all votes to a second machine. | That grows with the workers, and misses a vote that changed in the coordinator's memory. |
| Send the norms, and let each worker compare its own. | Only one stage would notice a wrong norm. The others would apply it, which costs a restore. No worker knows the whole count. |
| Send a *tally* of the norms and the exact sums, with the sum of a linear checksum from each vote. | Chosen. Every worker reaches the same verdict before it changes a bit. |

A worker that refuses a decision gets no blame, or a faulty coordinator would drive out the sound machines. So three refusals at one step stop the run, with the step before saved.
A needless second attempt with new scales changes no bit, since only a scale that did not fit moves.

## A stage on one machine

Each of its workers sends each layer's update to another machine once in 32 steps. At first the layers took turns, one in 32 steps.
An audit then spoilt one layer of twelve: that was found after 194 steps, and the run went back to a checkpoint that was wrong already. The sample is held back until the run has kept that update, so an update that replicas outvote raises no finding.

Sampling is now the fallback. Where memory allows, the stage has a *witness*: a worker of another machine that holds it beside its own stage.
We first thought of a learner with a second model, which is sent each update. But the all-reduce of a tied weight already spans stages. So the witness simply joins the stage's all-reduce with zeros, and applies the update with its own.
Its norms and hashes are then compared like any replica's, and no message was added. It also spares the run a restore when the stage's machine is lost.

The costs: the stage's state and sums in the witness's memory, its update on the witness's core, and about 6 bytes a parameter on the network. A step is not repaired if the witnesses change.
A faulty witness spoils two stages at once. A wrong guess: we let witnesses take part in the tree that passes a checkpoint on, and two that witnessed each other waited for ever.

## Right about one result, and wrong about another

A claim names one result, and a side that got this one right was trusted with all that it computed alone in that step. Seeds 47000000743 and 47000000823 ended in wrong bits that way.

| option | result |
|---|---|
| Witnesses alone. | The second seed still failed, since its workers lack the memory. |
| No claimant may be alone in the disputed step. | Both seeds passed, but 34 more scripted cases paused or failed, such as a newcomer that agrees with a side that has died. |
| The first claim of an attempt carries all of that attempt's results. What a claimant computes alone must equal another party's. | Chosen. Both seeds pass without witnesses. It replaces the rule that put a cleared side on the disputed stage. |

At first a run could then repeat one tie 30 times. A loser with no claim about the new result looked like a third party that might confirm it. Whoever has computed a result now counts as heard.

## Steps that one machine computed alone

An independent audit let one machine make wrong updates for 370 steps, and then added two others. They copied its state, proved it wrong at once, barred it, and finished on its wrong steps.
Each step's event now names the machines that were alone within the last 100 steps. If all workers of such a machine are proved wrong twice, its lone steps are in doubt.
The run stops and does not go back by itself, since that could give up weeks. One wrong update is not enough, because a passing error says nothing about earlier steps.
We first forgot wrong gradients: a spot check convicted the machine, and the run went back by itself to a checkpoint among its lone steps. A finding now reaches back over those steps too, unless it names another machine.
