"""A host tells the coordinator of crashes and hangs in the job's code."""

from unittest.mock import Mock

from unbroken.agent.supervisor import Supervisor
from unbroken.comm.messages import Incident


def test_a_crash_is_reported_again_if_its_heartbeat_was_lost_with_a_relay() -> None:
    client, crash = Mock(heartbeat_seconds=0.5), Incident("host-0", "a layer", 1, 0)
    candidacy, workers = Mock(settings=Mock(deadline=5.0)), Mock(children=[])
    supervisor = Supervisor(candidacy, workers, Mock(), client, Mock(), Mock(), None, Mock(), Mock(), Mock())
    supervisor._send_heartbeat(0.0, [crash])  # Nobody answers this one.
    supervisor._send_heartbeat(1.0, [])
    assert crash in client.connections.send.call_args.args[0].incidents
