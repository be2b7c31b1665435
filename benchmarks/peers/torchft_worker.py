"""A worker of the torchft peer. Each pipeline is one replica group, and a group that fails is restarted."""

import os
import sys
import time
from datetime import timedelta
from pathlib import Path

import msgspec
from torch import distributed
from torchft import Manager, ProcessGroupGloo

from peers.checkpoints import Checkpoints
from peers.config import PeerConfig, report, report_ready
from peers.stage import Stage


def train(config: PeerConfig, group: int, workers: int) -> None:
    distributed.init_process_group("gloo", timeout=timedelta(seconds=4 * config.deadline))
    stage = Stage(config, distributed.new_group(timeout=timedelta(seconds=config.deadline)))
    checkpoints = Checkpoints(config, writers=list(range(config.stages)))
    done = checkpoints.restore(stage)
    manager = _manager(config, stage, group)
    manager.load_state_dict({"step": done, "batches_committed": 0})
    place = group * config.stages + distributed.get_rank()
    report_ready(place)
    _await_first_start_of_all(config, place, workers)
    while manager.current_step() < stage.job.steps:
        manager.start_quorum()
        step, replica = manager.current_step() + 1, manager.participating_rank()
        stage.accumulate(step, replica, manager.num_participants())
        manager.allreduce(stage.sums, reduce_op=distributed.ReduceOp.SUM).wait()
        if not manager.should_commit():
            continue
        loss, count = stage.update(step)
        if distributed.get_rank() == 0:
            report("step", step=step, loss=loss, count=count)
        if replica == 0:
            checkpoints.after(step, stage)
    checkpoints.wait()
    distributed.barrier()


def _await_first_start_of_all(config: PeerConfig, place: int, workers: int) -> None:
    """Otherwise the first group would take step 1 alone, and the clock would run while all others copy its state."""
    started = Path(config.directory, "started")
    started.mkdir(exist_ok=True)
    (started / str(place)).touch()
    while len(os.listdir(started)) < workers:
        time.sleep(0.02)


def _manager(config: PeerConfig, stage: Stage, group: int) -> Manager:
    timeout = timedelta(seconds=config.deadline)
    return Manager(
        ProcessGroupGloo(timeout),
        load_state_dict=stage.restore,
        state_dict=stage.state,
        min_replica_size=1,
        # A fixed global batch can be divided only once the quorum is known.
        use_async_quorum=False,
        timeout=timeout,
        connect_timeout=timeout,
        replica_id=f"group_{group}",
        init_sync=False,
        quorum_retries=100,  # To outlive a restart of the lighthouse.
    )


if __name__ == "__main__":
    train(msgspec.json.decode(sys.argv[1], type=PeerConfig), *map(int, sys.argv[2:]))
    os._exit(0)  # torchft's threads would keep the process alive.
