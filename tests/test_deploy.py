"""The files in deploy/ that no test can run pass their validators, and use only valid flags of `join`."""

import re
import shutil
import subprocess
import sys
from pathlib import Path

import kubernetes_validate
import pytest
import yaml

from tests.support.harness import ROOT
from unbroken.cli.main import command_line

DEPLOY = ROOT / "deploy"


def test_the_manifests_fit_the_schemas_of_kubernetes() -> None:
    objects = [one for file in DEPLOY.glob("kubernetes/*.yaml") for one in yaml.safe_load_all(file.read_text())]
    for one in objects:
        kubernetes_validate.validate(one, "1.34", strict=True)
    (job,) = (one for one in objects if one["kind"] == "Job")
    pod = job["spec"]["template"]["spec"]
    assert command_line().parse_args(pod["containers"][0]["args"]).stop_timeout < pod["terminationGracePeriodSeconds"]
    pod["restartPolicey"] = "Never"
    with pytest.raises(kubernetes_validate.ValidationError):
        kubernetes_validate.validate(job, "1.34", strict=True)


@pytest.mark.skipif(not shutil.which("systemd-analyze"), reason="systemd is not installed")
def test_systemd_finds_no_fault_in_the_unit(tmp_path: Path) -> None:
    unit = (DEPLOY / "unbroken.service").read_text()
    command_line().parse_args(["join", *re.findall("ARGUMENTS=(.*)", unit)[0].split()])
    (tmp_path / "unbroken.service").write_text(unit.replace("/opt/unbroken/bin/unbroken", sys.executable))
    done = subprocess.run(["systemd-analyze", "verify", tmp_path / "unbroken.service"], capture_output=True, text=True)
    assert done.returncode == 0 and "unbroken.service" not in done.stdout + done.stderr, done.stderr
