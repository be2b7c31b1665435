"""The commands that train: `run`, `join` and `reference`."""

import os
import secrets
from argparse import Namespace

from unbroken.cli import flags as shared
from unbroken.cli import watching
from unbroken.cli.display import display
from unbroken.errors import Refused


def register(add: shared.AddCommand) -> None:
    run = add("run", "Train on this machine. The same command again resumes.")
    join = add("join", "Add this host to a cluster. The same line works on every host, at any time.")
    reference = add("reference", "Train in one process: the bits that every run must match.")
    for parser, command in ((run, _run), (join, _join), (reference, _reference)):
        parser.set_defaults(command=command)
        shared.add_job_flags(parser)
        shared.add_output_flags(parser)
    for parser in (run, join):
        shared.add_host_flags(parser)
        watching.add_flags(parser)
    shared.add_cluster_flags(join)


def _run(flags: Namespace) -> int:
    return _host(flags, _token() or secrets.token_urlsafe(32))


def _join(flags: Namespace) -> int:
    if not flags.etcd.strip():
        raise Refused("--etcd needs at least one HOST:PORT.")
    if not (token := _token()):
        raise Refused(
            "Set UNBROKEN_TOKEN to the run's secret, the same on every host. `openssl rand -hex 32` makes one."
        )
    return _host(flags, token)


def _token() -> str:
    """Random bytes make a good token too, though they are not text."""
    return os.environb.get(b"UNBROKEN_TOKEN", b"").decode(errors="backslashreplace")


def _host(flags: Namespace, token: str) -> int:
    from unbroken.host.admission import memory_share
    from unbroken.host.supervisor import host

    settings = shared.host_settings(flags, memory_share(flags.workers))
    with display(flags.json) as shown, watching.watch(flags, shown) as (show, dashboard):
        return host(settings, token, show, dashboard=dashboard)


def _reference(flags: Namespace) -> int:
    file = shared.job_file(flags)
    shared.enter_environment(file.arithmetic)
    from unbroken.host.reference import reference

    with display(flags.json) as show:
        reference(file, shared.directory(flags), show)
    return 0
