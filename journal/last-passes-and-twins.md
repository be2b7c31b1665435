# Two checks that need no other machine's time

Two wrong answers had stayed open because a second computation in every step cost too much.

## A host that leaves before its check

| option | outcome |
|---|---|
| Another host checks a layer in every step, and the vote waits | [Built, and undone](bugs/wrong-host-leaves-before-its-check.md): one slow machine cost five sixths of the speed. |
| The same, but only a checkpoint waits | Not built. It still sends a layer's weights in every step, and computes a pass that is almost never needed. |
| Undo the last step when a host leaves, and compute it again without that host | Not built. Every death would cost two steps, and a repair none. |
| Send a pass without its weights, and check it only if the host leaves, or for a checkpoint | Chosen (`worker/last_passes.py`). |

The weights of the last step are in each replica's [copy of the state before the update](bugs/stop-in-a-long-update-saves-nothing.md), so the message has only one micro-batch's inputs and gradients.
A host's workers take turns, and so do their layers. A run on one machine sends nothing.

The passes of each checkpoint's step are checked too. That covers a stop, in which all hosts leave, and the hosts wait for those answers before they exit.

Only a pass of the attempt that was decided is checked. A machine that is left out for contradicting the history has sent wrong passes too, but those never counted, and a finding would end a run that can go on.
The keeper may itself be the faulty one, so a difference goes to a third machine like any other.

## A flip during the only update

See [the bug](bugs/flip-in-an-update.md). The second update runs in the same worker, so it finds flips, and not a machine that always miscalculates.

## Cost

Milliseconds for the median step, on an idle machine with 32 cores. The versions ran in turns: 4148adbd, and that with only these changes. The five jobs ran side by side on separate cores, with a checkpoint every 10 steps.
The two machines were host names on that computer, so a real network is left out. Runs of one version differ by up to 25%, so only the last row shows a cost.

| job | new work | before | after |
|---|---|---|---|
| llama-12 | none | 4,224, 3,716, 3,784 | 3,684, 3,741, 3,711 |
| Its model on 4 workers in 4 stages, 8 micro-batches | twins | 5,199, 4,669, 4,151 | 4,752, 4,454, 4,589 |
| A GPT of 8 blocks on two machines with 4 workers each | last passes | 677, 644, 591 | 638, 633, 616 |
| That GPT on one worker, 8 micro-batches | twins | 1,472, 1,334, 1,183 | 1,402, 1,256, 1,241 |
| One of 4 blocks on one worker, with one short micro-batch | twins | 113, 97, 95 | 119, 103, 111 |

The last job's step takes 5 to 16% longer, since its update is a large part of it. We kept that, because a flip is likeliest to fall into the update just there. More micro-batches or a replica remove the cost.
