"""A worker of the torchrun peer. After a fault, torchrun restarts every worker from the newest checkpoint."""

import os
import signal
import sys
from datetime import timedelta

import msgspec
from torch import distributed

from peers.checkpoints import Checkpoints
from peers.config import PeerConfig, report, report_ready
from peers.stage import Stage


def train(config: PeerConfig) -> None:
    distributed.init_process_group("gloo", timeout=timedelta(seconds=4 * config.deadline))
    rank, stages, timeout = distributed.get_rank(), config.stages, timedelta(seconds=config.deadline)
    replicas = distributed.get_world_size() // stages
    ranks = range(replicas * stages)
    pipelines = [distributed.new_group(ranks[start : start + stages], timeout) for start in ranks[::stages]]
    dp_groups = [distributed.new_group(ranks[stage::stages], timeout) for stage in range(stages)]
    checkpoints = Checkpoints(config, writers=list(ranks[:stages]))
    stage = Stage(config, pipelines[rank // stages]) if rank in ranks else None
    done = checkpoints.restore(stage)
    if stage is None:  # This rank is in no complete pipeline, and waits for the next restart.
        signal.pause()
    report_ready(rank)
    for step in range(done + 1, stage.job.steps + 1):
        stage.accumulate(step, rank // stages, replicas)
        distributed.all_reduce(stage.sums, group=dp_groups[rank % stages])
        loss, count = stage.update(step)
        if rank == 0:
            report("step", step=step, loss=loss, count=count)
        checkpoints.after(step, stage)
    checkpoints.wait()
    distributed.barrier(dp_groups[rank % stages])


if __name__ == "__main__":
    train(msgspec.json.decode(sys.argv[1], type=PeerConfig))
    os._exit(0)  # Gloo sometimes aborts while the interpreter shuts down, which would fail a finished run.
