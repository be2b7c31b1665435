"""The stages of an agent's start that concern the job: the preflight, and the comparison with the run in --dir."""

import dataclasses
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from functools import partial

import msgspec
from msgspec.structs import replace

from unbroken.agent.checking import older_runs
from unbroken.agent.checking.spot_checks.source_snapshot import read_sources
from unbroken.agent.checking.verdict_file import VerdictFile
from unbroken.agent.host import Host
from unbroken.agent.init_from import start as init_from
from unbroken.agent.init_from.forked_preflight import for_run, needs_first_weights
from unbroken.agent.joining.turns import look_for_verdicts
from unbroken.agent.processes.fork_client import (
    Answer,
    CheckerRole,
    DataCheckRole,
    DataFinding,
    ForkClient,
    InitFromRole,
    PreflightRole,
)
from unbroken.checkpoint import catalog
from unbroken.checkpoint.origin import Origin
from unbroken.checkpoint.records.fingerprints import has_old_hashes
from unbroken.checkpoint.records.footprints import agree_on_footprint, like_footprint, read_footprints
from unbroken.checkpoint.records.run import (
    RunRecord,
    has_run,
    register_run,
)
from unbroken.checkpoint.records.verdicts import read_verdicts, share_verdict
from unbroken.checkpoint.store import Store, StoreError
from unbroken.comm.settings import InitFrom, Settings
from unbroken.comm.system import REAL_SYSTEM
from unbroken.device.arithmetic import REVISION
from unbroken.errors import Damaged, JobFailed, Refused
from unbroken.memory_files import create_memory_file
from unbroken.plan.planner import Planner
from unbroken.preflight.fingerprint import PreflightResult, Samples
from unbroken.preflight.profile import JobProfile


@dataclass(frozen=True)
class CheckedJob:
    preflight: PreflightResult
    saved: int
    """The step of the newest checkpoint that the preflight knew of."""
    checker: CheckerRole
    """Has the job's source files as the preflight found them."""
    verdict: bytes = b""
    """For later hosts, unless the store has it already."""


def check_job(host: Host) -> CheckedJob:
    """Runs the preflight. That takes long, so it does not wait for a store that is late."""
    saved, footprints, verdicts, inherited = 0, list[int](), list[bytes](), list[bytes]()
    revision = REVISION
    with suppress(StoreError), host.store.one_reading():
        if has_run(host.store):
            revision = older_runs.revision_of(host.store)
            saved, footprints = _saved_step(host.store), read_footprints(host.store)
            verdicts = read_verdicts(host.store)
    with suppress(StoreError):
        flag, directory = host.settings.init_from, host.settings.directory
        saved = saved or init_from.expected_step(flag, host.store, directory, host.stack, refuses=host.is_local)
        inherited = [] if verdicts else init_from.parent_s_verdicts(flag)
    with _offering_verdicts(host, verdicts + inherited) as offered:
        preflight = preflight_job(host.fork_client, host.settings, saved, verdicts=offered, revision=revision)
    verdict, preflight = preflight.verdict, replace(preflight, verdict=b"")
    checker = CheckerRole(host.settings, preflight, read_sources(preflight))
    _fitting_profile(preflight, like_footprint(footprints, preflight.profile.footprint), host)
    is_stored = verdict in offered.added and verdict not in inherited
    return CheckedJob(preflight, saved, checker, b"" if is_stored else verdict)


@contextmanager
def _offering_verdicts(host: Host, known: list[bytes]) -> Iterator[VerdictFile]:
    file, is_over = VerdictFile(create_memory_file("unbroken-verdicts")), threading.Event()
    file.add(known)

    def look() -> None:
        if not host.is_local:
            look_for_verdicts(host, file, is_over)
        is_over.wait()
        os.close(file.descriptor)  # Only now, since the store may have answered late.

    REAL_SYSTEM.start("verdicts", look)
    try:
        yield file
    finally:
        is_over.set()


def recheck_job(host: Host, job: CheckedJob) -> CheckedJob:
    """Runs the preflight again if the store, which may have come late, holds a run that needs another one."""
    preflight, saved = job.preflight, job.saved
    came_late = not saved and (saved := host.retry(lambda: _saved_step(host.store)))
    lacks_rates = came_late and not preflight.rates.after(min(saved, preflight.profile.steps))
    revision = host.retry(lambda: older_runs.revision_of(host.store))
    if lacks_rates or revision != preflight.revision:
        preflight = replace(preflight_job(host.fork_client, host.settings, saved, revision=revision), verdict=b"")
    checker = replace(job.checker, preflight=preflight)
    preflight = host.retry_with_one_reading(partial(older_runs.guarded, preflight, host.store, host.settings.directory))
    return CheckedJob(preflight, saved, checker, job.verdict)


def match_run(host: Host, preflight: PreflightResult) -> RunRecord:
    """Records a new run in --dir, or refuses a job or data that differ from those of the run there."""
    changed = partial(_changed_inputs, host, _data_check(host, preflight))
    register = partial(register_run, host.store, preflight, host.settings.workers > 0, changed)
    copy = partial(_copy_parent_s_checkpoint, host, preflight)
    run = init_from.open_or_begin(
        host.settings.init_from, host.store, host.settings.directory, preflight, copy, register
    )
    host.use_only_run(run.id)
    return run


def match_data(host: Host, preflight: PreflightResult) -> None:
    """Repeats that part of `match_run`."""
    if difference := _changed_inputs(host, _data_check(host, preflight), is_edited=False):
        raise Refused(f"This does not match the run in --dir: {difference}.")


def _data_check(host: Host, preflight: PreflightResult) -> DataCheckRole:
    samples = Samples(preflight.bits.examples, preflight.first_batch, preflight.written, preflight.texts.future)
    return DataCheckRole(host.settings, preflight.rates, samples)


def share_checks(host: Host, job: CheckedJob) -> None:
    """Call it once the job has been found to be the run's.

    The bits of a host without workers are not compared, but a host takes a verdict only if it computes alike itself.
    """
    if job.verdict:
        share_verdict(host.store, job.verdict)


def for_the_run(job: CheckedJob, run: RunRecord, directory: str) -> CheckedJob:
    """With what a fork takes from its parent."""
    of_checker = for_run(job.checker.preflight, run, directory)
    if not needs_first_weights(of_checker):  # Its samples then have all that it needs.
        of_checker = replace(of_checker, initial_weights=None)
    checker = replace(job.checker, preflight=of_checker)
    return dataclasses.replace(job, preflight=for_run(job.preflight, run, directory), checker=checker)


def _copy_parent_s_checkpoint(host: Host, preflight: PreflightResult, flag: InitFrom) -> Origin | None:
    init_from.refuse_to_go_back(flag, host.settings.from_save)
    host.store.read_anew()  # The copy takes long, and changes the store.
    if not (data := host.fork_client.run(InitFromRole(host.settings, preflight, flag))):
        raise JobFailed(f"The process that copied the checkpoint of {flag} has died. The same command goes on with it.")
    return msgspec.msgpack.decode(data, type=Answer[Origin]).result()


def agree_with_other_hosts(host: Host, preflight: PreflightResult) -> PreflightResult:
    """The preflight's result, with the run's values in place of those measurements that all hosts must share."""
    footprint = agree_on_footprint(host.store, preflight.profile.footprint)
    profile = _fitting_profile(preflight, footprint, host)
    profile = replace(profile, hashing_is_agreed=not has_old_hashes(host.store))
    return replace(preflight, profile=profile, data=host.data_plan)


def with_data_plan(checker: CheckerRole, host: Host) -> CheckerRole:
    """A checker must find the host's data too. It needs no pins, since each sample has its own."""
    return replace(checker, preflight=replace(checker.preflight, data=replace(host.data_plan, pins={})))


def preflight_job(
    fork_client: ForkClient,
    settings: Settings,
    saved_step: int = 0,
    only_plans: bool = False,
    verdicts: VerdictFile | None = None,
    flops: float | None = None,
    revision: int = REVISION,
) -> PreflightResult:
    """Runs the preflight in a child process, and raises the error that stopped it, if any."""
    descriptors = [verdicts.descriptor] if verdicts else []
    role = PreflightRole(settings, only_plans, saved_step, flops, revision)
    if not (data := fork_client.run(role, *descriptors)):
        raise Refused(f"The job file {settings.job.path} ended its process while it was loaded.")
    return msgspec.msgpack.decode(data, type=Answer[PreflightResult]).result()


def _changed_inputs(host: Host, role: DataCheckRole, is_edited: bool) -> str:
    """How this host's data or learning rates differ from the run's, or "". In that case it sets `host.data_plan`."""
    role = replace(role, is_edited=is_edited)
    host.store.read_anew()  # The check may take long, and change the store.
    findings = msgspec.json.Decoder(DataFinding).decode_lines(host.fork_client.run(role))
    host.held_warnings.extend(dict.fromkeys(finding.text for finding in findings if finding.kind == "warning"))
    match findings[-1] if findings else DataFinding("warning"):
        case DataFinding("warning") if role.is_brief:
            raise Refused("The data cannot be pinned, since loading the job or its first batch hung or crashed.")
        case DataFinding("warning"):
            host.held_warnings.append("Few batches could be compared with the run's, since loading hung or crashed.")
            return _changed_inputs(host, replace(role, is_brief=True), is_edited)
        case DataFinding("store error", text):
            raise StoreError(text)
        case DataFinding("damaged", text):
            raise Damaged(text)
        case DataFinding("refused", text):
            raise Refused(text)
        case DataFinding("passed", _, plan) if plan:
            host.data_plan = plan
    return findings[-1].text


def _saved_step(store: Store) -> int:
    with suppress(Damaged):  # The checks that follow the preflight report that.
        return max(catalog.saved_steps(store), default=0)
    return 0


def _fitting_profile(preflight: PreflightResult, footprint: int, host: Host) -> JobProfile:
    """The job's profile with this footprint. Raises `Refused` if the job then does not fit this host's workers."""
    profile = replace(preflight.profile, footprint=footprint)
    Planner(profile, host.settings.layout_config).check(host.settings.memory, among_others=not host.is_local)
    return profile
