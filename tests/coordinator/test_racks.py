"""`--machine`, `--rack` and `--site` reach the coordinator from real hosts."""

from contextlib import ExitStack
from pathlib import Path

from tests.support.checkpoint_runs import JOB, start
from tests.support.fault_trial import reference
from tests.support.servers import EtcdCluster
from unbroken.comm.messages import machine_of


def test_each_stage_gets_a_named_machine_of_each_rack(tmp_path: Path) -> None:
    """By their names alone, the two machines of a rack would share a stage."""
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:
        flags = ("--etcd", etcd.endpoints, "--stages", 2, "--max-stages", 2)
        hosts = [
            stack.enter_context(start(tmp_path / "run", *flags, "--machine", name, "--rack", name[0], command="join"))
            for name in ("a1", "a2", "b1", "b2")
        ]

        def has_both_racks_in_each_stage(layout: dict) -> bool:
            places = {(worker["layers"][0], machine_of(worker["id"])[0]) for worker in layout["workers"]}
            return len(places) == 4

        layout = hosts[0].wait_for("layout", has_both_racks_in_each_stage)
    assert {machine_of(worker["id"]) for worker in layout["workers"]} == {"a1", "a2", "b1", "b2"}


def test_a_pipeline_through_two_sites_has_the_reference_s_bits_while_it_measures_their_link(tmp_path: Path) -> None:
    with EtcdCluster(tmp_path / "etcd", size=1) as etcd, ExitStack() as stack:
        flags = ("--etcd", etcd.endpoints, "--stages", 2, "--workers", 1)
        hosts = [
            stack.enter_context(start(tmp_path / "run", *flags, "--site", site, command="join", steps=10))
            for site in ("east", "west")
        ]
        assert [host.wait().bits() for host in hosts] == [reference(JOB, "--set", "steps=10")] * 2
