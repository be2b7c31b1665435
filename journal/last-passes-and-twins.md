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

Not measured yet.
