"""What each kind of fault does, and how it is healed."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from operator import methodcaller
from typing import TYPE_CHECKING, TypeVar

from tests.simulation.coordinator import Leader
from tests.simulation.etcd import ElectionClient
from tests.simulation.failovers import FAILURES, STALLS, Failover
from tests.simulation.host import Host
from tests.simulation.network import Cut
from tests.simulation.store import Files
from tests.simulation.store_faults import HUNG_KINDS, LATE_PATHS, start_without_mount
from tests.simulation.user_errors import CALLS
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE, Process
from unbroken.checkpoint import catalog
from unbroken.checkpoint.records.logs import read_backwards
from unbroken.events import Evicted

if TYPE_CHECKING:
    from tests.simulation.run import Run

P = TypeVar("P", bound=Process)
OFFLOAD_POINTS = (
    "before offloading",
    "after offloading",
    "offload received",
    "offloaded forward",
    "offloaded backward",
    "offload result",
    "offer made",
    "new quotas",
)


@dataclass(frozen=True, eq=False)
class Failpoint:
    """A fault that waits until a worker reaches the named point of its work: see `Worker.reach`."""

    point: str
    inject: Callable[[Worker], object]
    victim: Worker | None = None


class FaultInjector:
    """Has a method for each kind of fault. Most faults pick a random victim, and last for a random time."""

    def __init__(self, run: "Run") -> None:
        self._run, self._world, self._draw = run, run.world, run.world.random
        self.permanently_hit: set[str] = set()
        """The workers and hosts that a permanent fault has affected."""
        self._undos: list[Callable[[], None]] = []

    def heal(self) -> None:
        self._run.failpoints.clear()
        self._run.storage.before_write = None
        while self._undos:
            self._undos.pop()()

    def permanent(self) -> None:
        """One fault that is never healed, and that leaves enough workers for the run to finish."""
        hosts = [host for host in self._run.hosts if host.alive and host.stopping_since is None]
        for leader in self._leaders() if self._world.chance(0.4) else ():
            others = [host for host in hosts if host is not leader.home]
            if sum(host.size for host in others) >= self._run.scenario.layout_config.stages:
                one, rest = frozenset([leader.host]), frozenset(host.name for host in others)
                self._run.network.cuts += self._draw.choice(([Cut(one, rest)], [Cut(rest, one)]))
                self.permanently_hit |= one | rest  # Either side may be the one that goes on.
                return
        for worker in self._workers():
            self.permanently_hit.add(worker.name)
            if self._world.chance(0.4) or not worker.transport.peers:
                worker.freeze()
            elif self._world.chance(0.3):
                everyone = frozenset(f"c{number}" for number in range(len(self._run.leaders) + 99))
                self._run.network.cuts.append(Cut(everyone, frozenset([worker.name])))
            else:
                self.permanently_hit.add(peer := worker.transport.peers[0].name)
                self._run.network.cuts.append(Cut(frozenset([worker.name]), frozenset([peer])))

    # Processes.

    def kill_worker(self) -> None:
        for worker in self._workers():
            worker.kill(quietly=self._world.chance(0.2))

    def kill_stage(self) -> None:
        for worker in (w for w in self._run.workers.values() if "0" in w.trainer.model.layer_states):
            worker.kill()

    def kill_coordinator(self) -> None:
        for leader in self._leaders():
            leader.kill()

    def kill_host(self) -> None:
        self._take_down(self._hosts(), methodcaller("kill", quietly=self._world.chance(0.5)))

    def power_loss(self) -> None:
        self._take_down(self._run.hosts, methodcaller("kill", quietly=True))
        for leader in self._run.leaders.values():
            leader.kill(quietly=True)

    def leave(self) -> None:
        self._take_down(self._hosts(), Host.stop)

    def stop_all(self) -> None:
        self._take_down(self._run.hosts, Host.stop)

    def join(self) -> None:
        self._run.add_host(1)

    def freeze_worker(self) -> None:
        self._freeze(self._workers())

    def freeze_coordinator(self) -> None:
        self._freeze(self._leaders())

    def freeze_host(self) -> None:
        for host in self._hosts():
            self._freeze([host, *host.workers, *host.leaders])

    def freeze_before_failover(self) -> None:
        """The successor may hear first from a worker that was frozen, and so knows only an older layout."""

        def fail_over(frozen_workers: list[Worker]) -> None:
            self._draw.choice((self.kill_coordinator, self.freeze_coordinator))()
            for frozen in frozen_workers:
                frozen.thaw()

        frozen_workers = [worker for worker in self._run.workers.values() if worker.alive and not worker.running]
        for worker in self._workers():
            worker.freeze()
            self._undos.append(worker.thaw)
        self._world.after(self._draw.uniform(0, DEADLINE), None, fail_over, frozen_workers[:1])

    def stall_in_failover(self) -> None:
        stall, failure = self._draw.choice(STALLS), self._draw.choice(FAILURES)
        Failover(self._run, stall, failure, self._draw.uniform(-0.5, 1) * DEADLINE)

    def stall_in_pause(self) -> None:
        Failover(self._run, self._draw.choice(STALLS), "pause", self._draw.uniform(-0.4, 1) * DEADLINE)

    def hang(self) -> None:
        for worker in self._workers():
            worker.hang = self._random_duration()

    def raise_once(self) -> None:
        self._run.errors.once.append(self._draw.choice(CALLS))

    def lose_mount(self) -> None:
        """Every pass on one host raises from now on. The scenario has added a last host that is enough by itself."""
        errors = self._run.errors
        errors.bad_host = errors.bad_host or self._draw.choice(self._run.hosts[:-1]).name

    def plant_bug(self) -> None:
        """Makes the job raise on every worker, three steps from now."""
        errors, step = (
            self._run.errors,
            max((w.trainer.replica.state_hashes.step for w in self._run.workers.values()), default=0),
        )
        if errors.bug is None and step + 3 <= self._run.scenario.steps:
            errors.bug = self._draw.choice(CALLS[:2]), step + 3

    def flip_bit(self) -> None:
        for worker in self._workers():
            worker.trainer.flip()

    def flip_among_three(self) -> None:
        """Flips bits only if every stage has three replicas, so that one is left to reveal a wrong update."""
        for worker in self._workers():
            if (stage := worker.trainer.stage) and min(map(len, stage.layout.dp_groups)) >= 3:
                worker.trainer.flip()

    def hiccup(self) -> None:
        """Freezes a worker for less than the deadline."""
        for worker in self._workers():
            self._hiccup(worker)

    def slow_worker(self) -> None:
        for worker in self._workers():
            self._set(worker, "speed", self._draw.choice((0.2, 0.5, 0.7)), 1.0)

    def miscompute(self) -> None:
        for worker in self._workers():
            worker.trainer.miscomputes = True

    def missum(self) -> None:
        for worker in self._workers():
            worker.trainer.missums = True

    def jump_clock(self) -> None:
        for process in (*self._leaders(), *self._workers()):
            process.skew += self._draw.choice((-3600, -DEADLINE, DEADLINE, 3600))
            if isinstance(process, Leader):
                process.eviction_check.lost_time += DEADLINE / 20

    # Repairs.

    def kill_in_pass(self) -> None:
        self._run.failpoints.append(Failpoint("pass", Worker.kill))

    def kill_in_exchange(self) -> None:
        self._run.failpoints.append(Failpoint("all-reduce", Worker.kill))

    def kill_in_repair(self) -> None:
        self._in_repair(Worker.kill)

    def failover_in_repair(self) -> None:
        self._in_repair(lambda _: self.kill_coordinator())

    def rival_in_repair(self) -> None:
        self._in_repair(lambda _: self.rival())

    def return_in_repair(self) -> None:
        """A suspected worker wakes with its old passes, just as a coordinator that knows nothing takes over."""

        def fail_over(frozen: Worker, _: Worker) -> None:
            self._draw.choice((self.kill_coordinator, self.rival))()
            self._thaw(frozen)

        def freeze(worker: Worker) -> None:
            self._freeze([worker])
            self._run.failpoints.append(Failpoint("repaired", partial(fail_over, worker)))

        self._run.failpoints.append(Failpoint("pass", freeze))

    def poison(self) -> None:
        """A worker sends tensors that come from corrupt weights, and dies before it can find that out."""
        self._run.failpoints.append(Failpoint("pass", self._poison))

    # Offloaded micro-batches, and new quotas.

    def kill_in_offload(self) -> None:
        self._in_offload(lambda victim, _: victim.kill())

    def freeze_in_offload(self) -> None:
        self._in_offload(lambda victim, _: self._freeze([victim]))

    def hiccup_in_offload(self) -> None:
        self._in_offload(lambda victim, _: self._hiccup(victim))

    def cut_in_offload(self) -> None:
        self._in_offload(lambda victim, other: self._cut([victim.name], [other.name]))

    def corrupt_in_offload(self) -> None:
        self._in_offload(lambda victim, _: victim.trainer.flip())

    def poison_in_offload(self) -> None:
        self._in_offload(lambda victim, _: self._poison(victim))

    def failover_in_offload(self) -> None:
        self._in_offload(lambda *_: self._draw.choice((self.kill_coordinator, self.rival))())

    # Learners, and the workers that send them state.

    def kill_learner(self) -> None:
        self._in_catch_up("catching up", Worker.kill)

    def freeze_learner(self) -> None:
        self._in_catch_up("catching up", lambda learner: self._freeze([learner]))

    def cut_learner(self) -> None:
        def cut(learner: Worker) -> None:
            self._cut([learner.name], [other.name for other in self._one([*learner.transport.peers, *self._leaders()])])

        self._in_catch_up("catching up", cut)

    def reset_learner(self) -> None:
        self._in_catch_up("catching up", lambda learner: learner.line and learner.line.hang_up(learner))

    def slow_learner(self) -> None:
        self._in_catch_up(
            "catching up", lambda learner: self._set(learner, "catch_up_delay", self._draw.choice((0.2, 1.5)), 0.0)
        )

    def corrupt_learner(self) -> None:
        self._in_catch_up("catching up", lambda learner: learner.trainer.flip())

    def kill_sender(self) -> None:
        self._in_catch_up(
            self._draw.choice(("sending to a learner", "sending to a learner", "sending state")), Worker.kill
        )

    def corrupt_sender(self) -> None:
        self._in_catch_up("sending to a learner", lambda sender: sender.trainer.flip())

    # Findings of corruption, each with a fault that might make the run forget it.

    def fail_check_in_failover(self) -> None:
        self._fail_check(lambda _: self._soon(self._draw.choice((self.kill_coordinator, self.freeze_coordinator))))

    def fail_check_with_store_away(self) -> None:
        """The host that made the finding may then die, and so may the coordinator."""

        def inject(worker: Worker) -> None:
            self.store_away()
            self._soon(self._draw.choice((self.kill_coordinator, partial(self._kill_host_of, worker), worker.kill)))

        self._fail_check(inject)

    def fail_check_across_split(self) -> None:
        self._fail_check(lambda worker: self._split(worker.host))

    def fail_check_of_the_dead(self) -> None:
        self._fail_check(Worker.kill)

    def fail_check_of_the_frozen(self) -> None:
        self._fail_check(lambda worker: self._freeze(self._processes_beside(worker)))

    def fail_check_much_later(self) -> None:
        """A host freezes with an open check, and wakes 200 steps later, perhaps after a failover."""

        def freeze(worker: Worker) -> None:
            for process in (frozen := self._processes_beside(worker)):
                process.freeze()
            self._when(lambda: self._run.checks.saved >= 440, lambda: [process.thaw() for process in frozen])
            if self._world.chance(0.5):
                self._when(lambda: self._run.checks.saved >= 260, self._replace_running_coordinator)

        self._when(lambda: self._run.checks.saved >= 220, partial(self._fail_check, freeze))

    def tie_in_failover(self) -> None:
        self._tie(lambda faulty, witness: None)

    def tie_with_store_away(self) -> None:
        self._tie(lambda faulty, witness: None, before=self.store_away)

    def tie_across_split(self) -> None:
        self._tie(lambda faulty, witness: self._split(faulty.host))

    def tie_and_lose_witness(self) -> None:
        """Only the history then shows the tie, and the store may be slow to give it to the successor."""

        def lose(faulty: Worker, witness: Worker) -> None:
            witness.kill()
            self._set(self._run.storage, "latency", self._draw.choice((0.01, 0.3)), 0.01)

        self._tie(lose, recorded=True)

    def _tie(
        self,
        inject: Callable[[Worker, Worker], object],
        before: Callable[[], None] = lambda: None,
        recorded: bool = False,
    ) -> None:
        """One of two replicas makes a wrong update and misses the command to drop it. Then the coordinator dies."""

        def miscompute() -> None:
            faulty, witness = self._draw.sample([w for w in self._run.workers.values() if w.alive], 2)
            faulty.trainer.miscomputes, faulty.trainer.on_miscompute = True, partial(deafen, faulty)
            self._when(lambda: is_known(witness), partial(fail_over, faulty, witness))

        def is_known(witness: Worker) -> bool:
            if recorded:
                return any(isinstance(event, Evicted) for event in read_backwards(self._run.storage.files))
            return not witness.trainer.replica.state_hashes.digests

        def deafen(faulty: Worker) -> None:
            faulty.misses_commands = True
            before()

        def fail_over(faulty: Worker, witness: Worker) -> None:
            inject(faulty, witness)
            self.kill_coordinator()
            self._world.after(0.05, None, setattr, faulty, "misses_commands", False)

        self._when(lambda: self._run.checks.saved, miscompute)

    def _fail_check(self, inject: Callable[[Worker], object]) -> None:
        placed = [worker for worker in self._run.workers.values() if worker.running and worker.trainer.stage]
        for worker in self._one([worker for worker in placed if worker.line and worker.line.running]):
            self._run.spot_checks.open(worker, self._draw.choice((0.1, 0.5, 3.0)))
            inject(worker)

    def _processes_beside(self, worker: Worker) -> list[Process]:
        return [p for host in self._run.hosts if host.name == worker.host for p in (host, *host.workers, *host.leaders)]

    def _kill_host_of(self, worker: Worker) -> None:
        self._take_down([host for host in self._run.hosts if host.name == worker.host], Host.kill)

    def _replace_running_coordinator(self) -> None:
        for leader in self._one([leader for leader in self._run.leaders.values() if leader.running]):
            leader.kill()

    def _split(self, host: str) -> None:
        self._cut([host], [other.name for other in self._run.hosts if other.name != host])

    def _soon(self, inject: Callable[[], object]) -> None:
        self._world.after(self._draw.uniform(0, 0.2 * DEADLINE), None, inject)

    def _when(self, condition: Callable[[], object], inject: Callable[[], object]) -> None:
        if condition():
            inject()
        else:
            self._world.after(0.02, None, self._when, condition, inject)

    # Elections.

    def rival(self) -> None:
        """A host stands for election although the coordinator is healthy, and that coordinator is slow to notice."""
        for leader in self._leaders():
            self._cut([leader.name], ["etcd"])
        for host in self._hosts():
            host.stand(ElectionClient(self._run.etcd, self._run.etcd).look().revision)

    def empty_etcd(self) -> None:
        self._run.etcd.empty()

    def forget_terms(self) -> None:
        """Only the workers still know how far the generations have come."""
        self.kill_coordinator()
        self.empty_etcd()
        self.store_away()
        for host in self._run.hosts:
            host.term = 0

    def etcd_away(self) -> None:
        self._cut(["etcd"], [host.name for host in self._run.hosts])

    # The network.

    def cut_pair(self) -> None:
        for worker in self._workers():
            self._cut([worker.name], [peer.name for peer in self._one(worker.transport.peers)])

    def cut_host(self) -> None:
        for host in self._hosts():
            self._cut([host.name], ["etcd", "store", *(other.name for other in self._run.hosts if other is not host)])

    def cut_coordinator(self) -> None:
        workers = [worker for worker in self._run.workers if self._world.chance(0.5)]
        self._cut([leader.name for leader in self._leaders()], workers)

    def partition(self) -> None:
        """Both sides keep the store, so both may train and write checkpoints."""
        places = ["etcd", *(host.name for host in self._run.hosts)]
        side = [place for place in places if self._world.chance(0.5)]
        self._cut(side, [place for place in places if place not in side])

    def bad_network(self) -> None:
        for name in ("loss", "lateness", "repeats"):
            self._set(self._run.network, name, self._draw.choice((0.0, 0.05, 0.2, 0.5)), 0.0)

    def reset_connection(self) -> None:
        for worker in self._workers():
            if worker.line:
                worker.line.hang_up(worker)

    def lose_commands(self) -> None:
        """Pings still get through, so the worker does not know that it is deaf."""
        for worker in self._workers():
            self._set(worker, "misses_commands", True, False)

    def deafen(self) -> None:
        """Loses a worker's commands for four deadlines, even if all else is healed. That is too long to wait out."""
        for worker in self._workers():
            worker.misses_commands = True
            self._world.after(4 * DEADLINE, None, setattr, worker, "misses_commands", False)

    def lose_message(self) -> None:
        for worker in self._workers():
            worker.transport.lost = next((peer.name for peer in worker.transport.peers), "")

    # The store.

    def store_away(self) -> None:
        self._cut(["store"], [host.name for host in self._run.hosts])

    def lose_store(self) -> None:
        """Cuts one host off from the store forever. It waits for step 1, since no run could start like that."""
        if self._world.paths["step"] and not self._world.paths["a host lost the store"]:
            for host in self._hosts():
                self._world.note(host.name, "a host lost the store")
                self._run.network.cuts.append(Cut(frozenset([host.name]), frozenset(["store"])))

    def hang_store(self) -> None:
        """Like `lose_store`, but the host's writes hang instead of failing."""
        self.lose_store()
        cuts = [cut for cut in self._run.network.cuts if "store" in cut.targets]
        self._run.storage.silent_to.update(*(cut.sources for cut in cuts))

    def slow_store(self) -> None:
        self._set(self._run.storage, "latency", self._draw.choice((0.3, 1.0, 5.0)), 0.01)

    def flaky_store(self) -> None:
        self._set(self._run.storage, "failures", self._draw.choice((0.1, 0.4)), 0.0)

    def late_mount(self) -> None:
        """The power fails. One host is back before its mount, and so starts only with the others."""
        self.power_loss()
        start_without_mount(Files())

    def short_listing(self) -> None:
        """Listings come from a cache that is already stale. The run may have to restore a checkpoint meanwhile."""
        faults = self._run.storage.faults
        if not self._run.checks.saved:
            self._world.after(DEADLINE / 10, None, self.short_listing)
            return
        faults.stale_since = self._world.now - self._draw.uniform(0, DEADLINE)
        self._world.after(self._draw.uniform(1, 6) * DEADLINE, None, setattr, faults, "stale_since", None)
        self._draw.choice((self.kill_stage, self.kill_coordinator, self.power_loss, lambda: None))()

    def late_write(self) -> None:
        def schedule(arrive: Callable[[], None]) -> None:
            self._world.after(self._random_duration(), None, arrive)

        self._run.storage.faults.late.append((self._draw.choice(LATE_PATHS), schedule))

    def hang_request(self) -> None:
        """This is never healed."""
        self._run.storage.faults.hanging.append(self._draw.choice(HUNG_KINDS))

    def hang_shard_read(self) -> None:
        self._run.storage.faults.hanging.append(("get", ".safetensors"))
        self.kill_stage()

    def wake_when_deposed(self) -> None:
        """A coordinator freezes just before a write, and makes it when its successor may be checkpoints ahead."""

        def freeze(leader: Process) -> None:
            self._world.note(leader.name, "frozen just before a write")
            leader.freeze()
            self._world.after(self._draw.uniform(1, 4) * DEADLINE, None, leader.thaw)

        self._run.storage.faults.before_write.append((self._draw.randint(0, 12), freeze))

    def hold_commit(self) -> None:
        self._run.storage.holds_a_commit = True

    def refuse_deletes(self) -> None:
        """This is never healed."""
        self._run.storage.deletes = False

    def damage_checkpoint(self) -> None:
        files, checks = self._run.storage.files, self._run.checks
        if checks.saved and not checks.damaged and catalog.saved_steps(files)[-1] == checks.saved:
            self.power_loss()
            checks.damaged = True
            manifest = catalog.read_manifest(files, checks.saved)
            path = self._draw.choice([manifest.path, *(shard.path for shard in manifest.shards)])
            files.delete(path) if self._world.chance(0.5) else files.put(path, files.data[path][:-1])

    # Going back with --from-save.

    def go_back_past_a_host(self) -> None:
        for host in self._hosts():
            self._go_back([host], self._put_to_sleep([host, *host.workers, *host.leaders]))

    def go_back_past_a_coordinator(self) -> None:
        for leader in self._leaders():
            self._go_back([leader.home], self._put_to_sleep([leader.home, *leader.home.workers, leader]))

    def go_back_past_a_write(self) -> None:
        """A coordinator freezes in a commit or a clean-up, just before a write that it still makes when it wakes."""

        def freeze(leader: Leader) -> None:
            wake = self._put_to_sleep([leader.home, *leader.home.workers, leader])
            self._world.after(0, None, self._go_back, [leader.home], wake)

        self._run.storage.before_write = self._draw.randint(1, 12), freeze

    def go_back_past_a_partition(self) -> None:
        """The hosts that are cut off may go on training, with or without the store."""
        side = [host for host in self._run.hosts if host.alive and self._world.chance(0.6)]
        one = frozenset(host.name for host in side)
        others = frozenset({f"h{n}" for n in range(len(self._run.hosts) + 99)} - one)
        others |= {"etcd", self._draw.choice(("etcd", "store"))}
        cuts = [Cut(one, others), Cut(others, one)]
        self._run.network.cuts += cuts
        self._go_back(side, lambda: [self._run.network.cuts.remove(cut) for cut in cuts])

    def repeat_from_save(self) -> None:
        self._run.user.repeat()

    def _put_to_sleep(self, processes: Sequence[Process]) -> Callable[[], object]:
        for process in processes:
            process.freeze()
        return lambda: [process.thaw() for process in processes]

    def _go_back(self, missed: Sequence[Host], wake: Callable[[], object]) -> None:
        """The user ends all hosts but the `missed` ones, which `wake` some time after the run has gone back."""
        ended = [host for host in self._run.hosts if host.alive and host not in missed]
        for host in ended:
            host.kill(quietly=self._world.chance(0.3))

        def start_hosts() -> None:
            for host in ended:
                self._run.add_host(host.size)
            self._world.after(self._random_duration(), None, wake)

        self._run.user.go_back(then=start_hosts)

    def _in_repair(self, inject: Callable[[Worker], object]) -> None:
        self.kill_in_pass()
        self._run.failpoints.append(Failpoint("repair", inject))

    def _in_catch_up(self, point: str, inject: Callable[[Worker], object]) -> None:
        self.join()
        self._run.failpoints.append(Failpoint(point, inject))

    def _in_offload(self, inject: Callable[[Worker, Worker], object]) -> None:
        """Waits for a random point of an offload, and hits one of the two workers that are involved."""

        def either(worker: Worker) -> None:
            inject(*self._draw.sample([worker, self._run.workers[worker.partner]], 2))

        self._run.failpoints.append(Failpoint(self._draw.choice(OFFLOAD_POINTS), either))

    def _poison(self, worker: Worker) -> None:
        worker.trainer.flip(weights_only=True)
        self._run.failpoints.extend(Failpoint(point, Worker.kill, worker) for point in ("pass", "all-reduce"))

    def _hiccup(self, worker: Worker) -> None:
        worker.freeze()
        self._world.after(self._draw.uniform(0.04, 0.7) * DEADLINE, None, self._thaw, worker)

    def _thaw(self, worker: Worker) -> None:
        if worker.name not in self.permanently_hit:
            worker.thaw()

    def _workers(self) -> list[Worker]:
        return self._one(list(self._run.workers.values()))

    def _leaders(self) -> list[Leader]:
        return self._one(list(self._run.leaders.values()))

    def _hosts(self) -> list[Host]:
        return self._one(self._run.hosts)

    def _one(self, processes: Sequence[P]) -> list[P]:
        """A list with one random process that is alive, or an empty list."""
        alive = [process for process in processes if process.alive]
        chosen = [self._draw.choice(alive)] if alive else []
        for process in chosen:
            self._world.say("FAULT", f"  picks {process.name}")
        return chosen

    def _random_duration(self) -> float:
        return self._world.about(self._draw.choice((0.1, 0.3, 0.7, 1.5, 3, 8)) * DEADLINE)

    def _undo_later(self, undo: Callable[[], None]) -> None:
        def expire() -> None:
            if undo in self._undos:
                self._undos.remove(undo)
                undo()

        self._undos.append(undo)
        self._world.say("FAULT", f"  for {(seconds := self._random_duration()):.2f} s")
        self._world.after(seconds, None, expire)

    def _set(self, owner: object, name: str, value: object, usual: object) -> None:
        setattr(owner, name, value)
        self._undo_later(partial(setattr, owner, name, usual))

    def _freeze(self, processes: Sequence[Process]) -> None:
        for process in processes:
            process.freeze()
        self._undo_later(lambda: [process.thaw() for process in processes])

    def _cut(self, one: Iterable[str], other: Iterable[str]) -> None:
        there, back = Cut(frozenset(one), frozenset(other)), Cut(frozenset(other), frozenset(one))
        cuts = self._draw.choice(([there], [back], [there, back]))
        self._run.network.cuts += cuts
        for cut in cuts:
            self._world.say("FAULT", f"  cuts {sorted(cut.sources)} from {sorted(cut.targets)}")
        self._undo_later(lambda: [self._run.network.cuts.remove(cut) for cut in cuts])

    def _take_down(self, hosts: Iterable[Host], end: Callable[[Host], None]) -> None:
        """Ends these hosts, and later starts as many new ones."""
        sizes = []
        for host in (host for host in list(hosts) if host.alive):
            sizes += [host.size] * (host.stopping_since is None)
            end(host)
        self._undo_later(lambda: [self._run.add_host(size) for size in sizes])
