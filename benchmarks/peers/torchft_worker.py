"""A worker of the second peer: torchft, with one pipeline as each replica group. A group that fails starts again."""

import os
import sys
from datetime import timedelta

import msgspec
from torch import distributed
from torchft import Manager, ProcessGroupGloo

from peers.brief import Brief, report, report_seat
from peers.saves import Saves
from peers.stage import Stage


def train(brief: Brief, group: int) -> None:
    distributed.init_process_group("gloo", timeout=timedelta(seconds=4 * brief.deadline))
    stage = Stage(brief, distributed.new_group(timeout=timedelta(seconds=brief.deadline)))
    saves = Saves(brief, savers=list(range(brief.stages)))
    done = saves.restore(stage)
    manager = _manager(brief, stage, group)
    manager.load_state_dict({"step": done, "batches_committed": 0})
    report_seat(group * brief.stages + distributed.get_rank())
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
            saves.after(step, stage)
    saves.wait()
    distributed.barrier()


def _manager(brief: Brief, stage: Stage, group: int) -> Manager:
    timeout = timedelta(seconds=brief.deadline)
    return Manager(
        ProcessGroupGloo(timeout),
        load_state_dict=stage.restore,
        state_dict=stage.state,
        min_replica_size=1,
        # A fixed global batch can be shared out only once the quorum is known.
        use_async_quorum=False,
        timeout=timeout,
        replica_id=f"group_{group}",
        init_sync=False,
        quorum_retries=100,  # To outlive a restart of the lighthouse.
    )


if __name__ == "__main__":
    train(msgspec.json.decode(sys.argv[1], type=Brief), int(sys.argv[2]))
    os._exit(0)  # Its threads would keep the process alive.
