# The dashboard and `status` have small faults

Severity: broken promise. Status: open.

**How it showed.** In a browser, with `--workers 4 --stages 2`. The step, the loss, checkpoints, layouts, evictions and the goodput were right. Worst first:

| what was done | what is shown | cause, by reading |
|---|---|---|
| With `--max-restarts 0`, three workers of a tiny model are killed. | "Add 1 with --memory 27405MiB", also in `status`. 1 GiB ends the pause. | `Planner.shortfall` names the present workers' memory if all are equal. |
| `unbroken stop` on a healthy run | "Paused. It has 0 workers" for a second, in 2 of 7 stops. /metrics has the same view, so an alert could fire. | |
| Three of four workers freeze for 7 to 20 s. | In 4 of 11 tries, the latest event stays "paused". | `Summary.add` notes no layout if a step has ended the pause before it. |
| As in the first row, and then the coordinator is killed. | "0 working, 1 joining, 0 evicted", and the failover is not counted. | `Totals` counts a failover only by a layout. |
| A worker is killed in a long first evaluation. | The time counts as "starting". The last evaluation is in no row, and the others count as new steps. | |
| One of two held-out sets gets worse. | Their joint loss, as "eval loss". | |
| The job is evaluated before step 1, or has a metric that only evaluations report. | Neither is drawn. | `Summary._points_of` has no point for step 0. |
| A worker stalls or freezes. | The first is "joining", and the second in no list for 4 s. "evicted ×3" names one of the three. | |
| A resume, or an evaluation | The speed's chart drops to 0, or the time left jumps fourfold. | |
| A phone, or long host names | All workers read alike, and a tap shows no values. The amber labels have a contrast of 2.3 to 1. | |
| One worker | "1 workers" | page.js and `Summary.add` |

**Found by.** Independent testers, at `bbf2f81a` and `d14d9341`. Only the rows that have a test have been tried again since.

**Fix.** None was tried. The code is in observe/dashboard/ and observe/totals.py.

**Test.** `tests/observe/test_open_faults.py` is expected to fail. It has the end of a pause, the evaluation of step 0 and the plural. The other rows have no test.
