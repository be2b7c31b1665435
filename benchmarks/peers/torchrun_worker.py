"""A worker of the first peer: pipelining and DCP. After a fault torchrun starts all again, from the newest save."""

import signal
import sys
from datetime import timedelta

import msgspec
from torch import distributed

from peers.brief import Brief, report, report_seat
from peers.saves import Saves
from peers.stage import Stage


def train(brief: Brief) -> None:
    distributed.init_process_group("gloo", timeout=timedelta(seconds=4 * brief.deadline))
    rank, stages, timeout = distributed.get_rank(), brief.stages, timedelta(seconds=brief.deadline)
    replicas = distributed.get_world_size() // stages
    ranks = range(replicas * stages)
    pipelines = [distributed.new_group(ranks[start : start + stages], timeout) for start in ranks[::stages]]
    pools = [distributed.new_group(ranks[stage::stages], timeout) for stage in range(stages)]
    saves = Saves(brief, savers=list(ranks[:stages]))
    stage = Stage(brief, pipelines[rank // stages]) if rank in ranks else None
    done = saves.restore(stage)
    if stage is None:  # It fills no whole pipeline, so it waits for the next restart.
        signal.pause()
    report_seat(rank)
    for step in range(done + 1, stage.job.steps + 1):
        stage.accumulate(step, rank // stages, replicas)
        distributed.all_reduce(stage.sums, group=pools[rank % stages])
        loss, count = stage.update(step)
        if rank == 0:
            report("step", step=step, loss=loss, count=count)
        saves.after(step, stage)
    saves.wait()
    distributed.barrier(pools[rank % stages])


if __name__ == "__main__":
    train(msgspec.json.decode(sys.argv[1], type=Brief))
