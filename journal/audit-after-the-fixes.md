# The promises, checked before and after the fixes for lost work and wrong answers

An independent audit's recorder ran three etcd members, six hosts and a store, each as its own process in its own network namespace. It killed, froze and
cut them off, and compared every step, update, checkpoint and report with a reference. Half of the seeds used a directory and half S3.
That recorder is not in this repository; `make audit` runs the project's own.

| commit | seeds | faults | steps | checkpoints | restores | seeds with no finding |
|---|---|---|---|---|---|---|
| 506cd13, before the fixes | 3001 to 3008 | 298 | 7,000 | 1,425 | 57 | 2 of 8 |
| 0527615, after nearly all of them | 3301 to 3312 | 227 | 8,050 | 2,231 | 57 | 7 of 12 |

Before the fixes, woken hosts undid `--from-save` or ended the run, restores were older than a reported checkpoint, and a host with an empty directory
trained from step 0. None of that happened afterwards, and no bit or report was wrong and no checkpoint lost. The five findings are [known issues](../README.md#known-issues):

| seed | finding |
|---|---|
| 3301 | An eviction after 8.87 s at a deadline of 5 s, of which 6.36 s count. etcd was cut off while the coordinator crashed. |
| 3306, 3312 | Evictions after 6.21 and 7.75 s. Two or three coordinators failed in a row. |
| 3309 | A restore waited for a host without the store. |
| 3311 | A host missed the job's failure, and stayed paused. |

Two more seeds, 3201 and 3202 at 245957d, each found a stalled new worker that was not evicted after a failover, which is known too.

## The storm

`make storm` passed whole at 506cd13 (32 runs, 1,707 faults) and at 0527615 (29 runs, 1,943 faults). Its check still allows a late eviction after a failover.
The longest such wait was 2.65 s and 3.11 s, at a deadline of 1 s.

## The reviews' scripts

Of the 85 scripts for lost work, wrong answers and security, 83 pass at d43963f. The other two have lost their triggers.

| what the script showed | why it no longer can | what replaces it |
|---|---|---|
| TensorBoard and the dashboard keep retracted steps | Its layer acts on a count of its calls, which the preflight now refuses. | `tests/observe/test_going_back.py` |
| A state that was found corrupt is adopted after a failover | It injects its fault through `learning_rate`, which workers now compare. | The simulation's `tie_` faults |

Independent readers judged both replacements as strict. With its fault moved into the optimizer, the second script showed its bug in three runs of three before the fixes, and passed three of three after them.
