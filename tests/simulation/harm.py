"""What each kind of fault does, and how it is mended."""

from collections.abc import Callable, Iterable, Sequence
from dataclasses import dataclass
from functools import partial
from operator import methodcaller
from typing import TYPE_CHECKING, TypeVar

from tests.simulation.coordinator import Leader
from tests.simulation.errors import CALLS
from tests.simulation.etcd import Ballot
from tests.simulation.host import Host
from tests.simulation.network import Cut
from tests.simulation.worker import Worker
from tests.simulation.world import DEADLINE, Process
from unbroken.saves import catalogue

if TYPE_CHECKING:
    from tests.simulation.run import Run

P = TypeVar("P", bound=Process)
ERRAND_MOMENTS = ("handing", "handed", "adopted", "errand forward", "errand backward", "relaying", "new quotas")


@dataclass(frozen=True, eq=False)
class Trap:
    """A fault that waits for a worker to reach some moment of its work."""

    moment: str
    spring: Callable[[Worker], object]
    victim: Worker | None = None


class Harm:
    def __init__(self, run: "Run") -> None:
        self._run, self._world, self._draw = run, run.world, run.world.random
        self.maimed: set[str] = set()
        """Workers and hosts that a lasting fault has touched."""
        self._cures: list[Callable[[], None]] = []

    def mend(self) -> None:
        self._run.traps.clear()
        while self._cures:
            self._cures.pop()()

    def lasting(self) -> None:
        """One fault that is never mended, and that leaves enough workers for the run to finish."""
        hosts = [host for host in self._run.hosts if host.alive and host.stopping_since is None]
        for leader in self._leaders() if self._world.chance(0.4) else ():
            others = [host for host in hosts if host is not leader.home]
            if sum(host.size for host in others) >= self._run.scenario.wishes.stages:
                one, rest = frozenset([leader.host]), frozenset(host.name for host in others)
                self._run.network.cuts += self._draw.choice(([Cut(one, rest)], [Cut(rest, one)]))
                self.maimed |= one | rest  # Either side may be the one that goes on.
                return
        for worker in self._workers():
            self.maimed.add(worker.name)
            if self._world.chance(0.4) or not worker.mail.peers:
                worker.freeze()
            elif self._world.chance(0.3):
                everyone = frozenset(f"c{number}" for number in range(len(self._run.leaders) + 99))
                self._run.network.cuts.append(Cut(everyone, frozenset([worker.name])))
            else:
                self.maimed.add(peer := worker.mail.peers[0].name)
                self._run.network.cuts.append(Cut(frozenset([worker.name]), frozenset([peer])))

    # Processes.

    def kill_worker(self) -> None:
        for worker in self._workers():
            worker.kill(quietly=self._world.chance(0.2))

    def kill_stage(self) -> None:
        for worker in (w for w in self._run.workers.values() if "0" in w.trainer.states):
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
        """The successor may hear first from a sleeper that knows only an older layout."""

        def fail_over(sleepers: list[Worker]) -> None:
            self._draw.choice((self.kill_coordinator, self.freeze_coordinator))()
            for sleeper in sleepers:
                sleeper.thaw()

        sleepers = [worker for worker in self._run.workers.values() if worker.alive and not worker.running]
        for worker in self._workers():
            worker.freeze()
            self._cures.append(worker.thaw)
        self._world.after(self._draw.uniform(0, DEADLINE), None, fail_over, sleepers[:1])

    def hang(self) -> None:
        for worker in self._workers():
            worker.hang = self._a_while()

    def raise_once(self) -> None:
        self._run.errors.once.append(self._draw.choice(CALLS))

    def lose_mount(self) -> None:
        """It is never mended. The scenario has added a last host that is enough by itself."""
        errors = self._run.errors
        errors.bad_host = errors.bad_host or self._draw.choice(self._run.hosts[:-1]).name

    def plant_bug(self) -> None:
        errors, step = self._run.errors, max((w.trainer.holding.step for w in self._run.workers.values()), default=0)
        if errors.bug is None and step + 3 <= self._run.scenario.steps:
            errors.bug = self._draw.choice(CALLS[:2]), step + 3

    def flip_bit(self) -> None:
        for worker in self._workers():
            worker.trainer.flip()

    def flip_among_three(self) -> None:
        """Then a wrong update still has a witness."""
        for worker in self._workers():
            if (seat := worker.trainer.seat) and min(map(len, seat.seating.layout.pools)) >= 3:
                worker.trainer.flip()

    def hiccup(self) -> None:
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
                process.vigil.lost_time += DEADLINE / 20

    # Repairs.

    def kill_in_pass(self) -> None:
        self._run.traps.append(Trap("pass", Worker.kill))

    def kill_in_exchange(self) -> None:
        self._run.traps.append(Trap("exchange", Worker.kill))

    def kill_in_repair(self) -> None:
        self._in_repair(Worker.kill)

    def failover_in_repair(self) -> None:
        self._in_repair(lambda _: self.kill_coordinator())

    def rival_in_repair(self) -> None:
        self._in_repair(lambda _: self.rival())

    def return_in_repair(self) -> None:
        """A worker that was gone round wakes with its old work, just as a coordinator that knows nothing takes over."""

        def fail_over(sleeper: Worker, _: Worker) -> None:
            self._draw.choice((self.kill_coordinator, self.rival))()
            self._thaw(sleeper)

        def doze(worker: Worker) -> None:
            self._freeze([worker])
            self._run.traps.append(Trap("repaired", partial(fail_over, worker)))

        self._run.traps.append(Trap("pass", doze))

    def poison(self) -> None:
        """A worker sends tensors that come from corrupt weights, and dies before it can find that out."""
        self._run.traps.append(Trap("pass", self._poison))

    # Errands, and new quotas.

    def kill_in_errand(self) -> None:
        self._in_errand(lambda victim, _: victim.kill())

    def freeze_in_errand(self) -> None:
        self._in_errand(lambda victim, _: self._freeze([victim]))

    def hiccup_in_errand(self) -> None:
        self._in_errand(lambda victim, _: self._hiccup(victim))

    def cut_in_errand(self) -> None:
        self._in_errand(lambda victim, other: self._cut([victim.name], [other.name]))

    def corrupt_in_errand(self) -> None:
        self._in_errand(lambda victim, _: victim.trainer.flip())

    def poison_in_errand(self) -> None:
        self._in_errand(lambda victim, _: self._poison(victim))

    def failover_in_errand(self) -> None:
        self._in_errand(lambda *_: self._draw.choice((self.kill_coordinator, self.rival))())

    # Joins.

    def kill_pupil(self) -> None:
        self._in_lesson("learning", Worker.kill)

    def freeze_pupil(self) -> None:
        self._in_lesson("learning", lambda pupil: self._freeze([pupil]))

    def cut_pupil(self) -> None:
        def cut(pupil: Worker) -> None:
            self._cut([pupil.name], [other.name for other in self._one([*pupil.mail.peers, *self._leaders()])])

        self._in_lesson("learning", cut)

    def reset_pupil(self) -> None:
        self._in_lesson("learning", lambda pupil: pupil.line and pupil.line.hang_up(pupil))

    def slow_pupil(self) -> None:
        self._in_lesson("learning", lambda pupil: self._set(pupil, "lag", self._draw.choice((0.2, 1.5)), 0.0))

    def corrupt_pupil(self) -> None:
        self._in_lesson("learning", lambda pupil: pupil.trainer.flip())

    def kill_giver(self) -> None:
        self._in_lesson(self._draw.choice(("teaching", "teaching", "giving")), Worker.kill)

    def corrupt_giver(self) -> None:
        self._in_lesson("teaching", lambda giver: giver.trainer.flip())

    # Elections.

    def rival(self) -> None:
        """A host stands although the coordinator is well, and the old one is slow to hear of it."""
        for leader in self._leaders():
            self._cut([leader.name], ["etcd"])
        for host in self._hosts():
            host.stand(Ballot(self._run.etcd, self._run.etcd).look().revision)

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
            self._cut([worker.name], [peer.name for peer in self._one(worker.mail.peers)])

    def cut_host(self) -> None:
        for host in self._hosts():
            self._cut([host.name], ["etcd", "store", *(other.name for other in self._run.hosts if other is not host)])

    def cut_coordinator(self) -> None:
        workers = [worker for worker in self._run.workers if self._world.chance(0.5)]
        self._cut([leader.name for leader in self._leaders()], workers)

    def partition(self) -> None:
        """Both sides keep the store, so both may train and save."""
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

    def lose_orders(self) -> None:
        """Pings still get through, so the worker does not know that it is deaf."""
        for worker in self._workers():
            self._set(worker, "misses_orders", True, False)

    def deafen(self) -> None:
        """The same for four deadlines, even if the other faults stop: too long to be waited out."""
        for worker in self._workers():
            worker.misses_orders = True
            self._world.after(4 * DEADLINE, None, setattr, worker, "misses_orders", False)

    def lose_letter(self) -> None:
        for worker in self._workers():
            worker.mail.lost = bool(worker.mail.peers)

    # The store.

    def store_away(self) -> None:
        self._cut(["store"], [host.name for host in self._run.hosts])

    def lose_store(self) -> None:
        """One host, for good. No run can start so."""
        if self._world.paths["step"] and not self._world.paths["a host lost the store"]:
            for host in self._hosts():
                self._world.note(host.name, "a host lost the store")
                self._run.network.cuts.append(Cut(frozenset([host.name]), frozenset(["store"])))

    def hang_store(self) -> None:
        """The same, but its writes hang instead of failing."""
        self.lose_store()
        cuts = [cut for cut in self._run.network.cuts if "store" in cut.targets]
        self._run.storage.silent_to.update(*(cut.sources for cut in cuts))

    def slow_store(self) -> None:
        self._set(self._run.storage, "latency", self._draw.choice((0.3, 1.0, 5.0)), 0.01)

    def flaky_store(self) -> None:
        self._set(self._run.storage, "failures", self._draw.choice((0.1, 0.4)), 0.0)

    def hold_seal(self) -> None:
        self._run.storage.holds_a_seal = True

    def refuse_deletes(self) -> None:
        """For good."""
        self._run.storage.deletes = False

    def damage_save(self) -> None:
        files, checks = self._run.storage.files, self._run.checks
        if checks.saved and not checks.damaged and catalogue.saved_steps(files)[-1] == checks.saved:
            self.power_loss()
            checks.damaged = True
            shards = catalogue.read_manifest(files, checks.saved).shards
            path = self._draw.choice([catalogue.manifest_path(checks.saved), *(shard.path for shard in shards)])
            files.delete(path) if self._world.chance(0.5) else files.put(path, files.data[path][:-1])

    def _in_repair(self, spring: Callable[[Worker], object]) -> None:
        self.kill_in_pass()
        self._run.traps.append(Trap("repair", spring))

    def _in_lesson(self, moment: str, spring: Callable[[Worker], object]) -> None:
        self.join()
        self._run.traps.append(Trap(moment, spring))

    def _in_errand(self, spring: Callable[[Worker, Worker], object]) -> None:
        """Strikes the worker that gets to some moment of one, or else its partner."""

        def either(worker: Worker) -> None:
            spring(*self._draw.sample([worker, self._run.workers[worker.partner]], 2))

        self._run.traps.append(Trap(self._draw.choice(ERRAND_MOMENTS), either))

    def _poison(self, worker: Worker) -> None:
        worker.trainer.flip(weights_only=True)
        self._run.traps.extend(Trap(moment, Worker.kill, worker) for moment in ("pass", "exchange"))

    def _hiccup(self, worker: Worker) -> None:
        worker.freeze()
        self._world.after(self._draw.uniform(0.04, 0.7) * DEADLINE, None, self._thaw, worker)

    def _thaw(self, worker: Worker) -> None:
        if worker.name not in self.maimed:
            worker.thaw()

    def _workers(self) -> list[Worker]:
        return self._one(list(self._run.workers.values()))

    def _leaders(self) -> list[Leader]:
        return self._one(list(self._run.leaders.values()))

    def _hosts(self) -> list[Host]:
        return self._one(self._run.hosts)

    def _one(self, processes: Sequence[P]) -> list[P]:
        """One that is alive, if there is any."""
        alive = [process for process in processes if process.alive]
        chosen = [self._draw.choice(alive)] if alive else []
        for process in chosen:
            self._world.say("FAULT", f"  picks {process.name}")
        return chosen

    def _a_while(self) -> float:
        return self._world.about(self._draw.choice((0.1, 0.3, 0.7, 1.5, 3, 8)) * DEADLINE)

    def _for_a_while(self, cure: Callable[[], None]) -> None:
        def expire() -> None:
            if cure in self._cures:
                self._cures.remove(cure)
                cure()

        self._cures.append(cure)
        self._world.say("FAULT", f"  for {(seconds := self._a_while()):.2f} s")
        self._world.after(seconds, None, expire)

    def _set(self, owner: object, name: str, value: object, usual: object) -> None:
        setattr(owner, name, value)
        self._for_a_while(partial(setattr, owner, name, usual))

    def _freeze(self, processes: Sequence[Process]) -> None:
        for process in processes:
            process.freeze()
        self._for_a_while(lambda: [process.thaw() for process in processes])

    def _cut(self, one: Iterable[str], other: Iterable[str]) -> None:
        there, back = Cut(frozenset(one), frozenset(other)), Cut(frozenset(other), frozenset(one))
        cuts = self._draw.choice(([there], [back], [there, back]))
        self._run.network.cuts += cuts
        for cut in cuts:
            self._world.say("FAULT", f"  cuts {sorted(cut.sources)} from {sorted(cut.targets)}")
        self._for_a_while(lambda: [self._run.network.cuts.remove(cut) for cut in cuts])

    def _take_down(self, hosts: Iterable[Host], end: Callable[[Host], None]) -> None:
        """As many new ones come later."""
        sizes = []
        for host in (host for host in list(hosts) if host.alive):
            sizes += [host.size] * (host.stopping_since is None)
            end(host)
        self._for_a_while(lambda: [self._run.add_host(size) for size in sizes])
