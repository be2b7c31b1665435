"""Exceptions in the user's code: transient ones, a host that always raises, and a bug of the job's own."""

from typing import TYPE_CHECKING

from unbroken.errors import CallRaised

if TYPE_CHECKING:
    from tests.simulation.run import Run
    from tests.simulation.worker import Worker

CALLS = ("a layer", "the update", "the builder", "the held-out set")


class UserErrors:
    """Decides which calls into the user's code raise."""

    def __init__(self, run: "Run") -> None:
        self.once: list[str] = []
        """Each of these calls raises the next time that any worker makes it. A micro-batch may follow the name."""
        self.bad_host = ""
        """Every pass raises on this host, until it `is_mended`."""
        self.is_mended = False
        self.bug: tuple[str, int] | None = None
        """This call raises at this step, on every worker."""
        self._run = run

    def call(self, worker: "Worker", name: str, step: int, micro_batch: int = 0) -> None:
        if (name, step) == self.bug:
            cause = "a bug of the job's"
        elif worker.host == self.bad_host and name == "a layer" and not self.is_mended:
            cause = "a missing mount"
        elif due := next((call for call in self.once if call in (name, f"{name} {micro_batch}")), None):
            self.once.remove(due)
            cause = "a transient error"
        else:
            return
        self._run.world.note(worker.name, f"{cause} in {name}")
        raise CallRaised(name, f"at step {step}, on micro-batch {micro_batch}", OSError(cause))
