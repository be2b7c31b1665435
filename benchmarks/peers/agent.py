"""torchrun, except that an agent which gives up leaves the rendezvous open.

Stock torchrun closes the rendezvous for good. Two crashes 5 s apart then ended a run: no restarted agent could rejoin.
"""

from torch.distributed import run
from torch.distributed.elastic.rendezvous.dynamic_rendezvous import DynamicRendezvousHandler


def _leave_open(handler: DynamicRendezvousHandler) -> bool:
    handler._stop_heartbeats()
    return True


if __name__ == "__main__":
    DynamicRendezvousHandler.shutdown = _leave_open
    run.main()
