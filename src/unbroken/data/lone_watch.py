"""The pins of `unbroken reference`, which has no coordinator. They last as long as its process."""

import time
from collections.abc import Collection

from msgspec.structs import replace

from unbroken.data.example_pins import survey_examples
from unbroken.data.memory import DataInMemory
from unbroken.data.pins import describe_change
from unbroken.data.watch import DataWatch
from unbroken.errors import Refused
from unbroken.job import Job
from unbroken.numerics.model import Model


class LoneWatch(DataWatch):
    def __init__(self, run_directory: str) -> None:
        super().__init__(run_directory=run_directory)

    def begin(self, job: Job) -> None:
        self.plan = replace(self.plan, writable=frozenset(DataInMemory(job).writable), began=time.time())
        super().begin(job)
        self.confirm(self.as_time_allows(self.pins_of(self.all_known())))

    def follow(self, model: Model, logged_reads: Collection[str] = (), asking_lines: Collection[str] = ()) -> None:
        model.loading = self.loading
        self.plan = replace(self.plan, examples=survey_examples(model, time.monotonic, lambda load: load()))
        super().follow(model, logged_reads, asking_lines)

    def check(self, when: str) -> None:
        """Call it before a result is reported."""
        if (used := self.report()).changed:
            raise Refused(f"{when}, {describe_change(used.changed)}.")
        self.confirm(used.pins)
