"""Surveys a job in short-lived processes, so that no layer leans on another and no process holds two.

Small layers from one builder take turns in one process. Faulting its pages in anew would cost more than they do.
Then comparing.py checks that the layers compute by themselves what they do together in a plain loop.
"""

import gc
import math
import resource
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice

import msgspec
import psutil

from unbroken.errors import JobFailed, Refused
from unbroken.exact.arithmetic import JobFile
from unbroken.exact.batches import data_order, held_out
from unbroken.exact.calls import open_job
from unbroken.exact.comparison import allowed_uses, compare_with_probes, windows
from unbroken.exact.identity import Survey, bits_differences, job_differences, sampled
from unbroken.exact.kernels import probe_kernels
from unbroken.exact.model import Model
from unbroken.exact.probe import Probe, probe_layer, recipe
from unbroken.exact.refusals import refuse_modes
from unbroken.exact.schedulers import check_learning_rate, check_rate_after_passes, learning_rates
from unbroken.exact.survey import (
    SAMPLING_SECONDS,
    assemble,
    check_examples,
    empty_model,
    sample_examples,
    source_digest,
)
from unbroken.host import compiler
from unbroken.host.call_log import CallLog
from unbroken.host.children import NoAnswer, in_child, limit_growth
from unbroken.host.code import BLOCK, Block, map_code, resident_code
from unbroken.host.comparing import Comparer
from unbroken.host.forker import OtherData
from unbroken.job import Job
from unbroken.wire import frames

_RUNTIME = 40 << 20
"""What a worker's sockets, threads and kernels add to the memory of a process that has loaded the job."""
_RESERVED = 96 << 20
"""The same with the threads' stacks, which are mapped but hardly touched."""
_SMALL = 0.125
"""Of a worker's memory. A process that has grown by more takes no further layer."""
_RESAMPLED = 8
"""A restarted worker loads one in so many of the survey's examples again."""
_WINDOW = 3
"""The plain loop holds as many layers at a time as need one part in so many of a worker's free memory."""


class _Probed(msgspec.Struct, frozen=True):
    probe: Probe
    samples: list[tuple[frames.Forms, list[bytes]]]
    libraries: int
    """Bytes of mapped files, mostly PyTorch's code, that running the layer brought into memory."""
    code: frozenset[Block]
    """Left out if an earlier layer was of the same make."""
    compiler: bool


def survey(file: JobFile, patience: float, memory: int) -> Survey:
    """`patience` is how long one call into the user's code may take, and `memory` is what one worker may use."""
    log = CallLog()
    model = empty_model(open_job(file, threads=False), log.announce)
    refuse_modes()
    loaded, compiles = psutil.Process().memory_info(), False

    def apart(what: Callable[[], str], produce: Callable[[], Iterator[object]], seconds: float) -> Iterator[bytes]:
        return in_child(what, produce, file.arithmetic.threads, seconds, log)

    comparer = Comparer(empty_model(model.job), file.arithmetic.threads, patience, 2 * memory + _RESERVED)
    room = (memory - max(loaded.rss, _reserved(memory, loaded.data, loaded.vms))) // _WINDOW
    probes: list[Probe] = []
    last, code, most_code, libraries = None, frozenset[Block](), 0, loaded.shared
    while len(probes) < len(model.job.layers):
        alike = partial(_probe_alike, model, probes, last, memory)
        try:
            for answer in apart(lambda: f"layer {len(probes)}", alike, patience):
                last = msgspec.msgpack.decode(answer, type=_Probed)
                probes.append(last.probe)
                libraries = max(libraries, last.libraries)
                code, most_code = code | last.code, max(most_code, len(last.code))
        except JobFailed as error:
            if probes and not isinstance(error, NoAnswer):  # It may have failed for want of an earlier layer.
                *others, final = windows(model.job, probes, room)  # The layer that failed has no size yet.
                comparer.compare([*others, [*final, len(probes)]])
            raise
        if last and last.compiler and not compiles:
            compiler.load()  # Or each further process would.
            loaded, compiles = psutil.Process().memory_info(), True
    (kernels,) = apart(lambda: "PyTorch", lambda: iter([probe_kernels()]), patience)
    examples = _examples(model, file.arithmetic.threads, log)
    plain = comparer.compare(windows(model.job, probes, room))
    compare_with_probes(model.job, probes, plain)
    check_learning_rate(model, rates := learning_rates(model))
    check_rate_after_passes(rates, [record.rate for record in plain])
    resident = loaded.rss - loaded.shared + _RUNTIME + libraries + (len(code) - most_code) * BLOCK
    footprint = max(resident, _reserved(memory, loaded.data, loaded.vms))
    surveyed = assemble(model, file, probes, msgspec.msgpack.decode(kernels), examples, rates, footprint)
    facts = msgspec.structs.replace(surveyed.facts, allowed_uses=allowed_uses(probes, plain))
    return msgspec.structs.replace(surveyed, facts=facts, code=code, compiler=compiles, call_times=log.close())


def _probe_alike(model: Model, probes: list[Probe], before: _Probed | None, memory: int) -> Iterator[_Probed]:
    """The layer after `probes`, and those that follow it from the same builder. They are added to `probes`."""
    limit_growth(2 * memory + _RESERVED)  # A layer that is far too big must not take the host down.
    gc.freeze()  # So that collecting looks only at what the layers leave.
    builders, process, begin = model.job.layers, psutil.Process(), len(probes)
    most = _private(process) + _SMALL * memory
    first, second = [frames.unpack(*sample, model.device) for sample in before.samples] if before else ((), ())
    for index in range(begin, len(builders)):
        if recipe(builders[index]) != recipe(builders[begin]) or _private(process) > most:
            return
        model.keep(())
        gc.collect()
        probe, (first, second) = probe_layer(model, index, (first, second), probes)
        samples = [(forms, [bytes(frame) for frame in data]) for forms, data in map(frames.pack, (first, second))]
        known = any(other.make == probe.make for other in probes)
        code = frozenset() if known else resident_code()
        yield _Probed(probe, samples, process.memory_info().shared, code, compiler.is_needed())
        probes.append(probe)


def _examples(model: Model, threads: int, log: CallLog) -> dict[int, str]:
    """Hashes of sampled examples, which a second process checks. One that hangs or crashes is left for its step."""

    def check() -> Iterator[None]:
        check_examples(empty_model(model.job), examples)
        yield None

    examples: dict[int, str] = {}
    patience = 8 * SAMPLING_SECONDS
    with suppress(JobFailed):
        for answer in in_child(lambda: "the data set", partial(sample_examples, model), threads, patience, log):
            examples.update([msgspec.msgpack.decode(answer, type=tuple[int, str])])
    with suppress(JobFailed):
        list(in_child(lambda: "the data set", check, threads, patience))
    return examples


def _private(process: psutil.Process) -> int:
    used = process.memory_info()
    return int(used.rss - used.shared)


def open_surveyed(file: JobFile, surveyed: Survey, patience: float, memory: int, restarted: bool) -> Job:
    """Loads the job for a worker, which may start weeks after its host. By then the files may have been edited."""
    if any(source_digest(path) != digest for path, digest in surveyed.sources.items()):
        now = survey(file, patience, memory)
        if differences := [
            *job_differences(surveyed.job, now.job),
            *bits_differences(surveyed.bits, now.bits),
        ]:
            raise Refused(f"A worker cannot start, because the job's files have changed: {differences[0]}.")
    job = open_job(file)
    if (data_order(job), held_out(job)) != (surveyed.facts.order, surveyed.facts.held_out):
        raise Refused("A worker cannot start, because the data set is no longer as long as it was.")
    known = surveyed.bits.examples
    count = math.ceil(len(known) / _RESAMPLED) if restarted else min(len(known), 1)
    for index, hashed in islice(sample_examples(empty_model(job)), count):
        if known.get(index, hashed) != hashed:
            if not restarted:
                raise OtherData
            example, of = sampled(index)
            raise Refused(f"A worker cannot start, because example {example} of {of} has changed. Put it back.")
    map_code(surveyed.code)
    return job


def _reserved(memory: int, data: int, addresses: int) -> int:
    """How much of `memory` the system's limits leave no room for. They also count what is mapped and untouched."""
    limits = (
        (resource.getrlimit(resource.RLIMIT_DATA)[0], data),
        (resource.getrlimit(resource.RLIMIT_AS)[0], addresses),
    )
    rooms = [limit - mapped - _RESERVED for limit, mapped in limits if limit != resource.RLIM_INFINITY]
    return memory - min([memory, *rooms])
