"""`unbroken chaos`: a run under faults, then the reference, then a verdict on each promise."""

import os
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Iterable, Sequence
from contextlib import ExitStack, suppress
from dataclasses import dataclass
from functools import partial
from itertools import islice

import msgspec

from unbroken import events
from unbroken.chaos import analysis, evictions
from unbroken.chaos.driver import Driver, Record, Show
from unbroken.chaos.faults import HARSH, STORM, Fault, read_faults, storm
from unbroken.chaos.fleet import Fleet
from unbroken.chaos.log import FAULT_LOG, encode_log
from unbroken.chaos.network import why_no_cuts
from unbroken.chaos.report import Finding, Report
from unbroken.chaos.striker import Striker
from unbroken.errors import Refused, UnbrokenError
from unbroken.exact.arithmetic import JobFile
from unbroken.host.admission import claim_directory
from unbroken.host.linux import die_with_parent
from unbroken.observe.history import open_run
from unbroken.observe.verify import Promise, verify
from unbroken.saves.record import read_run
from unbroken.saves.store import Store, StoreError, open_store
from unbroken.wire.settings import Settings

HOSTS_LOG, EVENT_LOG, REFERENCE = "chaos/hosts.log", "chaos/events.jsonl", "chaos/reference"
"""Within the run's directory."""


@dataclass(frozen=True)
class Trial:
    """The flags of `unbroken chaos`."""

    settings: Settings
    """What each host is started with."""
    hosts: int
    seed: int
    gap: float
    hold_after: float
    harsh: bool
    written: str | None
    """The path of a list of faults, which takes the place of the storm."""
    max_faults: int | None
    spared: int
    cold: bool
    against: str | None
    ideal: float | None


def run_trial(trial: Trial, show: Show) -> Report:
    directory = trial.settings.directory
    written = None if trial.written is None else read_faults(trial.written, trial.hosts)
    if trial.against:
        open_run(trial.against)
    no_cuts = "the private network has no route to S3" if "://" in directory else why_no_cuts()
    left_out = f"Cuts were left out, because {no_cuts}" if no_cuts else ""
    if left_out:
        show(events.Warned(time.time(), left_out))
    record = _train(trial, written, not no_cuts, show)
    against = trial.against or _reference(trial.settings.job, f"{directory.rstrip('/')}/{REFERENCE}")
    return _judge(trial, record, against, left_out)


def _train(trial: Trial, written: Sequence[Fault] | None, cuts: bool, show: Show) -> Record:
    settings = trial.settings
    mix = HARSH if trial.harsh else STORM
    faults: Iterable[Fault] = storm(trial.seed, trial.hosts, trial.gap, settings.deadline, mix)
    faults = (fault for fault in (faults if written is None else written) if cuts or fault.kind != "cut")
    most = trial.hosts + sum(fault.kind == "join" for fault in written or ())
    store = open_store(settings.directory)
    with tempfile.TemporaryFile("a+b") as errors, ExitStack() as held:
        claim_directory(store, settings.directory, held, alone=True)
        if read_run(store):
            raise Refused(f"{settings.directory} holds a run already. chaos starts from step 0, so use a new --dir.")
        fleet = Fleet(settings, most, cuts, trial.cold, errors.fileno(), held)
        striker = Striker(fleet, trial.hosts, settings.deadline, trial.seed, trial.spared)
        driver = Driver(fleet, striker, settings.deadline, show)
        held.callback(_write_logs, store, driver.record, errors.fileno())
        for host in range(trial.hosts):
            fleet.start(host)
        driver.run(islice(faults, trial.max_faults), trial.hold_after)
    return driver.record


def _write_logs(store: Store, record: Record, errors: int) -> None:
    with suppress(StoreError):
        store.put(FAULT_LOG, encode_log(record.strikes))
        store.put(EVENT_LOG, msgspec.json.Encoder().encode_lines(record.heard))
        store.put(HOSTS_LOG, os.pread(errors, os.fstat(errors).st_size, 0))


def _reference(file: JobFile, directory: str) -> str:
    flags = [f"--dir={directory}", f"--arithmetic={file.arithmetic.mode}", f"--threads={file.arithmetic.threads}"]
    sets = [f"--set={argument}" for argument in file.arguments]
    done = subprocess.run(
        [sys.executable, "-P", "-m", "unbroken", "reference", file.path, *flags, *sets],
        stdout=subprocess.DEVNULL,
        stderr=subprocess.PIPE,
        preexec_fn=partial(die_with_parent, os.getpid()),
    )
    if done.returncode:
        why = done.stderr.decode(errors="replace").rpartition("unbroken: ")[2].strip()
        raise UnbrokenError(f"The job fails without any faults too. {why}")
    return directory


def _judge(trial: Trial, record: Record, against: str, left_out: str) -> Report:
    verdict = verify(trial.settings.directory, against)
    waits = list(evictions.waits(record.heard, record.strikes, trial.settings.deadline, trial.hosts))
    steps = [event for event in record.heard if isinstance(event, events.Stepped)]
    broken = {promise: list(found) for promise, found in verdict.findings.items()}
    broken[Promise.MEMBERS] += [_late(wait) for wait in waits if wait.late]
    broken[Promise.EXACT] += _reported_in_two_ways(steps)
    if not record.troubles and verdict.compared < (last := max((step.step for step in steps), default=0)):
        broken[Promise.EXACT].append(f"only {verdict.compared} of {last} steps could be compared with {against}")
    usual, failover = (max((w.seconds for w in waits if w.failover == f), default=0.0) for f in (False, True))
    checked = verdict.checked | {
        Promise.MEMBERS: f"{len(waits)} waits: at most {usual:.2f} s, or {failover:.2f} s with a new coordinator"
    }
    findings = [Finding(promise.value, checked.get(promise, ""), tuple(broken[promise])) for promise in Promise]
    findings.append(Finding("The run finishes", "", tuple(record.troubles)))
    timeline = analysis.Timeline(analysis.steps_in(steps), record.strikes, trial.hosts)
    losses = timeline.losses(analysis.returns_in(record.heard))
    return Report(
        time=time.time(),
        passed=not any(finding.violations for finding in findings),
        findings=tuple(findings),
        faults=dict(Counter(str(strike.kind) for strike in record.strikes).most_common()),
        left_out=left_out,
        goodput=timeline.goodput(),
        mean_hosts=timeline.mean_capacity(),
        share_of_ideal=timeline.share_of_ideal(trial.ideal * trial.settings.workers) if trial.ideal else None,
        costs=tuple(analysis.costs(losses)),
        losses=tuple(losses),
        longest_wait=usual,
        longest_failover=failover,
    )


def _late(wait: evictions.Wait) -> str:
    return (
        f"after the {wait.strike.kind} at {wait.strike.time:.3f}, the run waited {wait.seconds:.2f} s "
        f"for {wait.worker}, and may wait {wait.allowed:.2f} s"
    )


def _reported_in_two_ways(steps: Iterable[events.Stepped]) -> list[str]:
    """The hosts may have printed what a dying coordinator never wrote to the history."""
    ways = Counter(step for step, *_ in {(s.step, s.loss, s.grad_norm, s.count, s.hash) for s in steps})
    return [f"the hosts reported step {step} in {count} ways" for step, count in ways.items() if count > 1]
