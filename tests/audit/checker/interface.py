"""Checks of what users see and of security, and of the audit itself: a broken recorder must not pass everything."""

from math import inf

from ..history import History, Kind, Row, parse
from .rules import SAYS_REPLAY_AGREES, SAYS_UNENCRYPTED, Findings, check

EVENT_FIELDS = {
    "started": {"etcd", "from_step", "steps", "dashboard"},
    "layout": {"generation", "coordinator", "workers", "schedule", "repaired"},
    "step": {"step", "seconds", "loss", "grad_norm", "count", "hash"},
    "evaluated": {"step", "loss", "count"},
    "saved": {"step", "manifest"},
    "evicted": {"worker", "reason"},
    "paused": {"have", "need"},
    "restored": {"step"},
    "warning": {"message"},
    "failed": {"message", "status"},
    "finished": {"step", "hash"},
}
EXIT_STATUS = {Kind.KILL: -9, Kind.TERM: 143, Kind.INTERRUPT: 130}


def trained(answer: Row) -> bool:
    return any(parse(line).get("event") == "step" for line in answer["out"].splitlines())


@check
def events_are_well_formed(h: History) -> Findings:
    for launch in h.launches:
        for event in launch.printed:
            if not {"time", *EVENT_FIELDS.get(event.get("event"), ["event"])} <= event.keys():
                yield f"{launch.machine} printed {event['line']}"
    yield from (f"`history` printed {event['junk']}" for event in h.stored_events if "junk" in event)


@check
def the_run_finishes_everywhere(h: History) -> Findings:
    """Every host's last launch exits with 0. A launch that does so has printed `finished`, and its end was saved."""
    for host in sorted(h.hosts):
        if not (last := h.launch_at(host, inf)) or (last.status, last.steps) != (0, h.steps):
            yield f"{host} did not train to the end and exit with 0"
    for launch in (launch for launch in h.launches if launch.status == 0):
        if launch.steps not in [event["step"] for event in launch.events("finished")]:
            yield f"{launch.machine} exited with 0, but printed no `finished` for step {launch.steps}"
        if h.saved_at(launch.end + h.deadline) < launch.steps:
            yield f"{launch.machine} exited with 0, but step {launch.steps} was not saved"


@check
def exit_statuses_are_as_documented(h: History) -> Findings:
    """A launch ends with 0, or as its signal dictates and within --stop-timeout. No failure or traceback is shown."""
    for launch in h.launches:
        faults = h.faults(*EXIT_STATUS, on=[launch.machine])
        signals = [fault for fault in faults if fault.pid is None and launch.t <= fault.t <= launch.end]
        if launch.status not in (None, EXIT_STATUS[signals[-1].kind] if signals else 0):
            yield f"at {launch.end:.2f} {launch.machine} exited with {launch.status}"
        if signals and launch.end > signals[0].t + h.config["stop_timeout"] + 1:
            yield f"the command ran for {launch.end - signals[0].t:.1f} s after {signals[0]}"
    yield from (f"{event['machine']} printed {event['line']}" for event in h.events("failed"))
    for row in h.rows("stderr") + h.rows("stdout") + h.rows("answer"):
        if "Traceback" in row.get("line", row.get("err")):
            yield f"at {row['t']:.2f} {row['machine']} showed a traceback"


@check
def commands_succeed(h: History) -> Findings:
    """The commands that read a run work at its end, and from the first checkpoint on unless the store is in trouble."""
    for label in "final status", "final history", "final verify", "final export", "replay", "rerun":
        if {answer["status"] for answer in h.answers(label)} != {0}:
            yield f"`{label}` was not run, or failed: {[a['out'][-150:] + a['err'][-150:] for a in h.answers(label)]}"
    if not all(SAYS_REPLAY_AGREES in answer["out"] for answer in h.answers("replay")):
        yield "`replay` does not agree with the run"
    for answer in h.answers("verify", "history", "export"):
        t, end = answer["t"], answer["end"]
        trouble = h.store_faults(Kind.FULL_DISK, Kind.THROTTLE, Kind.SLOW_LINK, since=t, until=end)
        if answer["status"] and h.saved_at(t - 0.1) and not trouble and not h.store_outages(t, end):
            yield f"at {t:.2f} `{answer['label']}` exited with {answer['status']}: {answer['out']}{answer['err']}"


@check
def status_is_truthful(h: History) -> Findings:
    """`status` answers from the first step on, with the shown step's loss, and lags by two deadlines at most."""
    for answer in h.answers("status", "final status"):
        t, status, outage = answer["t"], parse(answer["out"]), h.store_outages(answer["t"], answer["end"])
        if answer["status"]:
            if h.events("step", until=t) and not outage:
                yield f"at {t:.2f} `status` exited with {answer['status']}: {answer['err']}"
            continue
        if status["loss"] != h.true_loss(status["step"]):
            yield f"at {t:.2f} `status` gave the loss {status['loss']} for step {status['step']}"
        if status["step"] < (saved := h.saved_at(t - 2 * h.deadline)):
            yield f"at {t:.2f} `status` was at step {status['step']}, but step {saved} was saved"
        steps = {event["step"] for event in h.printed("step", t, answer["end"])}
        full = h.store_faults(Kind.FULL_DISK, Kind.QUOTA, since=t, until=answer["end"])
        if status["state"] == "dead" and len(steps) > 4 and not (outage or full):  # A run is live only while it writes.
            yield f"at {t:.2f} `status` called the run dead while it trained"
    for status in (parse(answer["out"]) for answer in h.answers("final status")):
        if [status.get(key) for key in ("state", "step", "saved")] != ["finished", h.steps, h.steps]:
            yield "`status` does not say that the last step is finished and saved"


@check
def the_dashboard_is_truthful(h: History) -> Findings:
    """/metrics has true losses and a real checkpoint, lags by two deadlines at most, and is not red during training."""
    saved = {0, *(row["step"] for row in h.rows("checkpoint") + h.events("saved"))}
    evaluations = {event["loss"] for event in h.reference.events("evaluated")}
    metrics, lag = {}, 2 * h.deadline
    for row in h.rows("metrics"):
        t, end, metrics = row["t"], row["end"], row["metrics"]
        step = int(metrics.get("step", 0))
        if step and "loss" in metrics and metrics["loss"] != h.true_loss(step):
            yield f"at {t:.2f} the dashboard gave a wrong loss for step {step}"
        if "eval_loss" in metrics and metrics["eval_loss"] not in evaluations:
            yield f"at {t:.2f} the dashboard gave a wrong evaluation"
        if metrics.get("saved_step", 0) not in saved:
            yield f"at {t:.2f} the dashboard named a checkpoint that was never made"
        unwritable = h.store_faults(Kind.FULL_DISK, Kind.QUOTA, since=end - lag, until=end)
        if unwritable or h.store_outages(end - lag, end):
            continue
        if step < h.saved_at(t - lag):
            yield f"at {t:.2f} the dashboard was at step {step}, but step {h.saved_at(t - lag)} was saved"
        red = any(metrics[f'state{{state="{state}"}}'] for state in ("stalled", "stale", "failed", "unknown"))
        if red and h.printed("step", end - lag, end - h.deadline):
            yield f"at {t:.2f} the dashboard was red while the run trained"
    if not metrics.get('state{state="finished"}'):
        yield "the dashboard does not say that the run has finished"


@check
def damage_is_named_and_refused(h: History) -> Findings:
    """With a damaged checkpoint, `verify` and a resume name the file and exit with 1, and nothing is trained."""
    for answer in h.answers("damaged"):
        if answer["status"] != 1 or answer["file"] not in answer["out"] + answer["err"] or trained(answer):
            yield f"with {answer['damage']}, the status was {answer['status']}: {answer['out'][-200:]}{answer['err']}"


@check
def intruders_are_refused(h: History) -> Findings:
    """A wrong token or another job gets status 2, and no layout lists an unknown host, whatever etcd holds."""
    for answer in h.answers("wrong token", "wrong job"):
        if answer["status"] != 2 or trained(answer):
            yield f"with the {answer['label']}, the status was {answer['status']}"
    for layout in h.events("layout"):
        if unknown := {process["host"] for process in [layout["coordinator"], *layout["workers"]]} - h.hosts:
            yield f"the layout at {layout['t']:.2f} lists {sorted(unknown)}"


@check
def junk_disturbs_nobody(h: History) -> Findings:
    for fault in h.faults(Kind.JUNK, on=[h.config["observer"]]):
        span = fault.t, fault.end + 2
        if sum(row["connections"] for row in h.rows("junk", *span)) <= len(h.hosts):
            yield f"too little junk arrived from {fault.t:.2f}"
        if h.events("evicted", *span) or h.events("restored", *span) or h.rows("exit", *span) + h.rows("server", *span):
            yield f"the junk from {fault.t:.2f} caused an eviction, a restore or an exit"


@check
def secrets_do_not_leak(h: History) -> Findings:
    """The token and the AWS keys are in no output, command line, file of the store, entry of etcd or packet."""
    for row in h.rows("leak") + h.reference.rows("leak"):
        yield f"{row['secret']} is in {row['where']} on {row['machine']}"


@check
def tensors_are_encrypted_or_warned_of(h: History) -> Findings:
    """No tensor can be read on the wire, though the same bytes sent in the clear can. Gloo comes with a warning."""
    for row in h.rows("sniff"):
        if row["markers"] or not row["control_seen"]:
            yield f"{row['machine']} saw {row['markers']} tensors in the clear; control seen: {row['control_seen']}"
    for launch in [launch for launch in h.launches if uses_gloo(launch.command)][:1]:
        texts = [row["line"] for row in h.events("warning", launch.t) + h.rows("stderr", launch.t)]
        if not any(SAYS_UNENCRYPTED in text for text in texts):
            yield "no warning that --exchange torch is not encrypted"


def uses_gloo(command: list[str]) -> bool:
    return any(word.startswith("--exchange=torch") for word in command)


@check
def ports_are_as_documented(h: History) -> Findings:
    """`run` listens on loopback only, and `join` on one address within --ports. Socket folders have mode 0700."""
    low, high = h.config["ports"]
    for row in h.rows("sockets"):
        command = h.launch_at(row["machine"], row["t"]).command
        outer = [(address, port) for address, port in row["listening"] if address != "127.0.0.1"]
        in_range = uses_gloo(command) or all(address != "0.0.0.0" and low <= port <= high for address, port in outer)
        if not (in_range if command[0] == "join" else not outer) or set(row["modes"]) - {0o700}:
            yield f"{row['machine']} listened on {outer}, with folder modes {sorted(map(oct, set(row['modes'])))}"


@check
def the_dashboard_gives_nothing_away(h: History) -> Findings:
    """It serves its page and /metrics, refuses a foreign Host header and the store's files, and lacks the token."""
    for row in h.rows("browse"):
        serves = row["page"] == row["metrics"] == 200 and row["servers"] > 0
        if not serves or min(row["foreign_host"], row["store_file"]) < 400 or row["has_token"]:
            yield f"the dashboard answered {row}"


@check
def the_audit_was_complete(h: History) -> Findings:
    """No recorder failed, the planned faults struck during training, and relays existed exactly if asked for."""
    yield from (f"the recorder of {row['machine']} failed: {row['message']}" for row in h.rows("error"))
    unfinished = {*h.hosts, h.config["observer"]} - {row["machine"] for row in h.rows("done")}
    yield from (f"the recorder of {machine} did not finish" for machine in sorted(unfinished))
    if any(h.saved_at(row["t"]) >= h.launches[0].steps for row in h.rows("fault")[-1:]):
        yield "the run finished before the faults did"
    if len(h.rows("checkpoint")) < len(h.events("saved")) / 2:
        yield "most checkpoints were not read back"
    saw_relays = any(parse(answer["out"]).get("relays") for answer in h.answers("status"))
    if not h.single_host and saw_relays != h.has_relays:
        yield "there must be relays with --fan-in, and only then"
    for planned in h.config["plan"]:
        hit = {
            row["machine"] for row in h.rows("fault", planned["at"], planned["at"] + 6) if row["id"] == planned["id"]
        }
        if planned["relay"] and h.has_relays and not hit - {h.layout_at(planned["at"])["coordinator"]["host"]}:
            yield f"the planned fault {planned['id']} hit no relay"
        if not hit and len(h.hosts) > 2 * h.min_stages:  # Smaller runs may lack the target, such as three replicas.
            yield f"the planned fault {planned['id']} hit nothing"
