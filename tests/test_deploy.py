"""The files in deploy/ that no test can run pass their validators, and use only valid flags of `join`."""

import os
import re
import shutil
import subprocess
import sys
from argparse import Namespace
from pathlib import Path
from typing import Any

import kubernetes_validate
import pytest
import yaml

from tests.support.harness import PATIENCE, ROOT
from unbroken.cli.main import command_line
from unbroken.errors import Refused

DEPLOY = ROOT / "deploy"


def test_the_manifests_fit_the_schemas_of_kubernetes() -> None:
    objects = [one for file in DEPLOY.glob("kubernetes/*.yaml") for one in yaml.safe_load_all(file.read_text())]
    for one in objects:
        kubernetes_validate.validate(one, "1.34", strict=True)
    hosts = yaml.safe_load((DEPLOY / "kubernetes/hosts.yaml").read_text())
    pod = hosts["spec"]["template"]["spec"]
    assert _flags_of(pod, {}).stop_timeout < pod["terminationGracePeriodSeconds"]
    pod["restartPolicey"] = "Never"
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(hosts, "1.34", strict=True)


def _flags_of(pod: dict[str, Any], fields: dict[str, str]) -> Namespace:
    """Expands the arguments as the kubelet does, given the pod's `fields`."""
    (container,) = pod["containers"]
    env = {one["name"]: fields.get(one["valueFrom"]["fieldRef"]["fieldPath"], "") for one in container["env"]}
    return command_line().parse_args([re.sub(r"\$\((\w+)\)", lambda m: env[m[1]], word) for word in container["args"]])


def test_a_pod_is_told_its_node_zone_and_region_and_ends_with_the_run() -> None:
    hosts = yaml.safe_load((DEPLOY / "kubernetes/hosts.yaml").read_text())
    fields = {"spec.nodeName": "node-7.example", "metadata.labels['topology.kubernetes.io/zone']": "west-b"}
    fields["metadata.labels['topology.kubernetes.io/region']"] = "west"
    flags = _flags_of(hosts["spec"]["template"]["spec"], fields)
    assert (hosts["kind"], flags.machine, flags.rack, flags.site) == ("Deployment", "node-7.example", "west-b", "west")
    *_, job = yaml.safe_load_all((DEPLOY / "kubernetes/end.yaml").read_text())
    (wait,), (scale,) = (job["spec"]["template"]["spec"][kind] for kind in ("initContainers", "containers"))
    assert f"unbroken status {flags.dir} --json" in wait["command"][-1]
    assert f"deployment/{hosts['metadata']['name']}" in scale["args"]


@pytest.mark.parametrize("name", ["$(NODE)", "$SLURMD_NODENAME", "a\nb", "x" * 254])
def test_a_name_that_is_none_is_refused(name: str) -> None:
    with pytest.raises(Refused, match="--machine"):
        command_line().parse_args(["run", "job.py", "--dir", "run", "--machine", name])


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_finds_no_fault_in_the_unit(tmp_path: Path) -> None:
    unit = (DEPLOY / "unbroken.service").read_text()
    command_line().parse_args(["join", *re.findall("ARGUMENTS=(.*)", unit)[0].split()])
    (tmp_path / "unbroken.service").write_text(unit.replace("/opt/unbroken/bin/unbroken", sys.executable))
    done = subprocess.run(["systemd-analyze", "verify", tmp_path / "unbroken.service"], capture_output=True, text=True)
    assert done.returncode == 0 and "unbroken.service" not in done.stdout + done.stderr, done.stderr


def batch_job(folder: Path, task: str, stop_timeout: str) -> tuple[int, list[str]]:
    """Runs slurm.sh on the nodes a and b, with `task` in place of `srun`. Returns its status, and what it started."""
    stand_ins = {
        "srun": f"node=$6; echo $node >>log; {task}",
        "scontrol": "if [ $1 = show ]; then echo a b; else echo $1 >>log; fi",
        "unbroken": """[ $1 = join ] && printf '%s\\n' "$@" >"join-$3"; echo '{"state":"finished"}'""",
    }
    for name, text in stand_ins.items():
        (folder / name).write_text(f"#!/bin/sh\n{text}\n")
        (folder / name).chmod(0o755)
    env = {"PATH": f"{folder}:{os.environ['PATH']}", "ETCD": "unused:1", "UNBROKEN_TOKEN": "unused"}
    words = ["bash", DEPLOY / "slurm.sh", "--dir", "run", f"--stop-timeout={stop_timeout}"]
    status = subprocess.run(["timeout", str(PATIENCE), *words], cwd=folder, env=env).returncode
    return status, sorted((folder / "log").read_text().split())


@pytest.mark.parametrize(("switches", "rack"), [("core.leaf-3.", "leaf-3"), ("leaf-3.", "leaf-3"), ("", "")])
def test_slurm_tells_each_host_its_node_leaf_switch_and_cluster(switches: str, rack: str, tmp_path: Path) -> None:
    task = f'shift 9; SLURM_CLUSTER_NAME=east SLURMD_NODENAME=$node.lan SLURM_TOPOLOGY_ADDR={switches}$node.lan "$@"'
    assert batch_job(tmp_path, task, "1") == (0, ["a", "b"])
    flags = command_line().parse_args([*(tmp_path / "join-b.lan").read_text().splitlines(), "job.py"])
    assert (flags.machine, flags.rack, flags.site, flags.dir) == ("b.lan", rack, "east", "run")


@pytest.mark.parametrize("status", [2, 137, 143])
def test_slurm_restarts_a_task_that_ends_alone(status: int, tmp_path: Path) -> None:
    first_of_a = f"if [ $node = a ]; then mkdir once && exit {status}; touch twice; fi"
    assert batch_job(tmp_path, f"{first_of_a}; until [ -e twice ]; do sleep 0.1; done", "0.5s") == (0, ["a", "a", "b"])


@pytest.mark.parametrize(("status", "log"), [(2, ["a", "b"]), (143, ["a", "b", "requeue"])])
@pytest.mark.parametrize("limit", ["120", "120s", "2m", "0.1h"])
def test_slurm_restarts_nothing_if_all_tasks_end(status: int, log: list[str], limit: str, tmp_path: Path) -> None:
    assert batch_job(tmp_path, f"[ $node = a ] || sleep 2; exit {status}", limit) == (1, log)
