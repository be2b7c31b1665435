"""The private etcd gets a core as soon as a coordinator would, since evictions wait for both."""

import os
from concurrent.futures import ThreadPoolExecutor

from unbroken.agent.etcd_server import EtcdServer
from unbroken.comm.system import set_urgent


def test_etcd_has_a_session_of_its_own_and_the_priority_of_heartbeats() -> None:
    with ThreadPoolExecutor(1, initializer=set_urgent, initargs=(True,)) as thread:
        urgent = thread.submit(os.getpriority, os.PRIO_PROCESS, 0).result()
    server = EtcdServer()
    try:
        assert (os.getsid(server.pid), os.getpriority(os.PRIO_PROCESS, server.pid)) == (server.pid, urgent)
    finally:
        server.stop()
