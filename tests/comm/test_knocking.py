"""A starting host must tell a running worker of the last launch from a frozen one, and from a stranger."""

from tests.support.harness import PATIENCE
from tests.support.loopback import KEYS, RawPeer, network_of
from unbroken.comm.knocking import any_shakes_hands
from unbroken.comm.sockets import Keys


def test_only_a_running_worker_with_the_same_keys_shakes_hands() -> None:
    with network_of(KEYS) as network, network_of(Keys("another token", "run")) as strangers:
        worker = RawPeer(network)
        assert any_shakes_hands(network, ["no address", "127.0.0.1:0", worker.address], PATIENCE)
        assert not any_shakes_hands(strangers, [worker.address])
        with worker.lock:
            assert not any_shakes_hands(network, [worker.address])
