"""The etcd and S3 store that `cluster.py --serve` starts on the last host. Use a private network: etcd has no login."""

import hashlib
import os
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import time
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from pathlib import Path

from obstore.exceptions import BaseError
from obstore.store import S3Store

from harness.machine import free_ports
from unbroken.agent.etcd_server import etcd_binary

BUCKET, ETCD_PORT, _S3_PORT = "runs", 7379, 7333
_PATIENCE = 60.0


def store_variables(address: str) -> dict[str, str]:
    """The AWS_* variables for the store. Every host gets the same key, which is derived from the run's token."""
    if not (token := os.environ.get("UNBROKEN_TOKEN")):
        sys.exit("Set UNBROKEN_TOKEN to the same secret on every host.")
    return {
        "AWS_ENDPOINT_URL": f"http://{address}:{_S3_PORT}",
        "AWS_ACCESS_KEY_ID": "benchmark",
        "AWS_SECRET_ACCESS_KEY": hashlib.sha256(f"benchmark store {token}".encode()).hexdigest(),
        "AWS_REGION": "us-east-1",
    }


@contextmanager
def serving(address: str, log: Path) -> Iterator[None]:
    """Runs both services on temporary data. etcd starts last, so a host that reaches etcd can use the store too."""
    with ExitStack() as held:
        data, output = held.enter_context(tempfile.TemporaryDirectory()), held.enter_context(log.open("w"))

        def start(argv: list[str]) -> None:
            held.callback(held.enter_context(subprocess.Popen(argv, stdout=output, stderr=output)).kill)

        start(_store_command(address, data))
        _await_store(log)
        urls = [f"--{kind}-client-urls=http://{address}:{ETCD_PORT}" for kind in ("listen", "advertise")]
        peers = f"--listen-peer-urls=http://127.0.0.1:{ETCD_PORT + 1}"
        start([etcd_binary(), f"--data-dir={data}/etcd", *urls, peers, "--unsafe-no-fsync", "--log-level=error"])
        yield


def _store_command(address: str, data: str) -> list[str]:
    folders = [*os.get_exec_path(), sysconfig.get_path("scripts"), *(f"{folder}/bin" for folder in sys.path)]
    if not (weed := shutil.which("weed", path=os.pathsep.join(folders))):
        sys.exit("SeaweedFS is not installed. Run `make setup` or `make cluster-bundle`.")
    argv = [weed, "mini", f"-dir={data}", f"-ip={address}", f"-ip.bind={address}", f"-s3.port={_S3_PORT}"]
    argv += ["-master.telemetry=false", "-webdav=false", "-admin.ui=false", "-s3.port.iceberg=0", "-s3.port.lance=0"]
    # SeaweedFS's parts talk through /tmp/seaweedfs-*-PORT.sock. With the default ports, a rehearsal would share those
    # files with any other SeaweedFS on the machine, even one in another network namespace.
    names = [f"{part}.port{kind}" for part in ("master", "volume", "filer", "admin") for kind in ("", ".grpc")]
    argv += [f"-{name}={port}" for name, port in zip(names, free_ports(len(names)), strict=True)]
    return [*argv, f"-bucket={BUCKET}", "-volume.max=100"]


def _await_store(log: Path) -> None:
    store = S3Store(BUCKET, client_options={"allow_http": True, "timeout": "5s"}, retry_config={"max_retries": 0})
    end = time.monotonic() + _PATIENCE
    while time.monotonic() < end:
        with suppress(BaseError, OSError):
            store.put(".ready", bytes(1 << 16))
            return
        time.sleep(0.2)
    sys.exit(f"The store did not start within {_PATIENCE:.0f} s. See {log}.")
