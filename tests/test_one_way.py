"""Two things that TCP does around a cut, which the storm found."""

import pytest
import zmq

from unbroken.coordinator.roster import Roster
from unbroken.exact.arithmetic import Arithmetic, JobFile
from unbroken.plan.wishes import Wishes
from unbroken.wire.messages import Peer
from unbroken.wire.settings import Cadence, Settings
from unbroken.wire.sockets import Keys, Network
from unbroken.worker.mail import Mail
from unbroken.worker.member import Member


@pytest.mark.parametrize("deadline", [0.5, 1, 5, 60])
def test_reports_of_a_worker_that_hears_nothing_do_not_keep_it_in(deadline: float) -> None:
    roster, member = Roster(deadline), Member(Peer("w", "host", 1, "address", 1))
    for beat in range(11):
        roster.now = beat * deadline / 10
        roster.hear(member.report(deaf=roster.now), needed=False)
        assert beat > 8 or not roster.stalled()
    assert "w" in roster.stalled()


def test_a_peer_that_went_quiet_is_dialled_anew_for_the_next_layout() -> None:
    job = JobFile("", (), Arithmetic())
    settings = Settings(job, "", 1, Wishes(), 1, 5, Cadence(1), "zeromq", bind="127.0.0.1", advertise="127.0.0.1")
    network = Network(Keys("token", "run"), settings)
    peer, address = network.listen(zmq.DEALER)
    accepted = peer.get_monitor_socket(zmq.EVENT_ACCEPTED)
    mail = Mail(network, "me", settings.deadline)
    try:
        for generation in (1, 2):
            mail.receive(now=10 * generation)
            mail.begin(generation)
            mail.connect(generation, {"peer": address}, ["peer"])
            assert accepted.poll(60_000) and accepted.recv_multipart()
    finally:
        network.context.destroy()
