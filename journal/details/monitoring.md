# Monitoring in detail, at `bbf2f81a`

These passages [left the manual](../manual.md), and are not kept up to date.

## The dashboard

`run` and `join` print the dashboard's URL when they start. Unless you give `--dashboard`, that has a secret which keeps other users out. Every host's dashboard shows the whole run, and ends with that host.
A host stays a few seconds longer if a page is open. For a dashboard that outlives the hosts, or for a past run, use any
machine that can read the store:

```sh
unbroken dashboard runs/gpt --dashboard 8080
```

If the run has not begun, the dashboard waits for it. It needs no internet access. It listens on loopback, so reach it with `ssh -L 8080:localhost:8080 HOST`, or give
`--dashboard 0.0.0.0:8080` if everyone on the network [may see it](../../SECURITY.md).

| the banner, and the tab's icon | meaning |
|---|---|
| green: **Training** | Steps are completing. Slow and evicted workers cost only speed. The banner turns amber on a warning, such as for a checkpoint that does not finish. |
| amber: **Recovering**, **Paused** | The run is changing its layout, or has too few workers and says how many it needs. |
| red: **Stalled** | The run has a coordinator, but has completed no step for a minute (ten minutes after a fault), and for much longer than a step or an evaluation takes. |
| red: **Stale** | The run has not written its status for 15 s. It was killed, or its store is slow or unreachable. |
| red: **Failed**, **Unknown** | The job failed, or the dashboard cannot read the store. The banner says why. |
| blue: **Finished**; grey: **Starting**, **Stopped** | As the names say. |
| grey: **No answer** | The page has lost its server, and shows the last data that it received. The run may well be continuing. |

- **Loss.** In a long run each point is the mean of many steps. The band shows their range, so a single spike stays visible. Skipped steps have no loss, and are counted.
- **Metrics** has a small chart for each, up to 24.
- **Goodput** is the share of the time since the first start that went into steps that were kept, evaluations included. It does not fall when fewer
  or slower workers make each step longer; tokens per second shows that. A token is whatever the job's `loss` counts.
- **Workers.** A *slow* worker has less than 75% of the usual speed. A *joining* worker is alive but in no stage: it is catching
  up, or the layout has no use for it. An *evicted* worker is shown until it returns, its host replaces it, or the coordinator changes.

A host starts its dashboard server at the first visit, as a low-priority process, and ends it after ten minutes without a visit.
Each start reads the whole history. So watch a long run with `unbroken dashboard`, on a machine that does not train.

## TensorBoard

Install the extra with `pip install '.[tensorboard]'` in the repository's folder, and give every host `--tensorboard`. Or write the files at
any later time, for the steps completed so far:

```sh
unbroken tensorboard runs/gpt
tensorboard --logdir runs/gpt/tensorboard
```

| prefix | tags |
|---|---|
| `train/` | `loss`, `grad_norm`, `lr` and the job's metrics |
| `eval/` | `loss` and the job's metrics, if the job [evaluates](your-model.md#evaluating) |
| `throughput/` | `tokens_per_second`, `step_seconds`, `goodput` |
| `membership/` | `workers`, `stages`, and the `evictions` and `failovers` so far |
| `checkpoint/` | `step` and `seconds_between` at each checkpoint, and the `restores` so far |

Each step has one point, even after a failover, a restore or a resume. After `--from-save` the files are written anew, without
the steps that were in doubt and the checkpoints that were set aside. The coordinator's host adds a file every 30 s at first, every ten minutes in a long run,
and when it stops. TensorBoard can read `s3://` directly only if `boto3` is installed.

## Weights & Biases

Install the extra with `pip install '.[wandb]'`, log in on every host, and give each `--wandb PROJECT`. Or log the steps so far at any later
time, with `unbroken wandb DIR PROJECT`. The client's own variables apply, such as `WANDB_API_KEY`, `WANDB_ENTITY` and `WANDB_NAME`.

One training run is one run there, with one row for each step, even after a failover, a restore or a resume. The rows have TensorBoard's tags,
apart from those at each checkpoint. The `--set` values are uploaded as the configuration. The coordinator's host begins to log within a minute of
the start, and within ten after a failover. If the service cannot be reached, training goes on and the rows follow later.

- **Offline.** With `WANDB_MODE=offline`, the host that ends the run leaves one folder in `WANDB_DIR` that has all steps. Give that one to `wandb sync`.
  It replaces the run's earlier folders there.
- **A fork** is a run of its own. So is a run that has retracted wrong steps, since rows cannot be deleted.
- **Tested** only with the offline client.
