"""Surveys a job in short-lived processes, so that no layer leans on another and no process holds two.

Small layers from one builder take turns in one process. Faulting its pages in anew would cost more than they do.
"""

import gc
import math
import os
import resource
import signal
import sys
import traceback
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial
from itertools import islice
from multiprocessing.connection import Connection, Pipe

import msgspec
import psutil
import torch

from unbroken.errors import JobFailed, Refused, UnbrokenError, error_for
from unbroken.exact.arithmetic import JobFile
from unbroken.exact.batches import data_order, held_out
from unbroken.exact.calls import open_job
from unbroken.exact.identity import Survey, bits_differences, job_differences, sampled
from unbroken.exact.kernels import probe_kernels
from unbroken.exact.model import Model
from unbroken.exact.probe import Probe, probe_layer, recipe
from unbroken.exact.survey import SAMPLING_SECONDS, assemble, empty_model, sample_examples, source_digest
from unbroken.host import compiler
from unbroken.host.call_log import CallLog
from unbroken.host.code import BLOCK, Block, map_code, resident_code
from unbroken.host.forker import OtherData
from unbroken.host.linux import die_with_parent
from unbroken.job import Job
from unbroken.wire import frames

_RUNTIME = 40 << 20
"""What a worker's sockets, threads and kernels add to the memory of a process that has loaded the job."""
_RESERVED = 96 << 20
"""The same with the threads' stacks, which are mapped but hardly touched."""
_ALLOCATION_FAILED = ("can't allocate memory", "std::bad_alloc")
"""PyTorch raises these as RuntimeError."""
_SMALL = 0.125
"""Of a worker's memory. A process that has grown by more takes no further layer."""
_RESAMPLED = 8
"""A restarted worker loads one in so many of the survey's examples again."""
_ITEM, _FAILURE = b"=", b"!"
"""The first byte of each message from a child. An empty message is the end."""


class _Probed(msgspec.Struct, frozen=True):
    probe: Probe
    samples: list[tuple[frames.Forms, list[bytes]]]
    libraries: int
    """Bytes of mapped files, mostly PyTorch's code, that running the layer brought into memory."""
    code: frozenset[Block]
    """Left out if an earlier layer was of the same make."""
    compiler: bool


class _Failure(msgspec.Struct, frozen=True):
    message: str
    status: int


def survey(file: JobFile, patience: float, memory: int) -> Survey:
    """`patience` is how long one call into the user's code may take, and `memory` is what one worker may use."""
    log = CallLog()
    model = empty_model(open_job(file, threads=False), log.announce)
    loaded, compiles = psutil.Process().memory_info(), False

    def apart(what: Callable[[], str], produce: Callable[[], Iterator[object]], seconds: float) -> Iterator[bytes]:
        return _apart(what, produce, file.arithmetic.threads, seconds, log)

    probes: list[Probe] = []
    last, code, most_code, libraries = None, frozenset[Block](), 0, loaded.shared
    while len(probes) < len(model.job.layers):
        alike = partial(_probe_alike, model, probes, last, memory)
        for answer in apart(lambda: f"layer {len(probes)}", alike, patience):
            last = msgspec.msgpack.decode(answer, type=_Probed)
            probes.append(last.probe)
            libraries = max(libraries, last.libraries)
            code, most_code = code | last.code, max(most_code, len(last.code))
        if last and last.compiler and not compiles:
            compiler.load()  # Or each further process would.
            loaded, compiles = psutil.Process().memory_info(), True
    (kernels,) = apart(lambda: "PyTorch", lambda: iter([probe_kernels()]), patience)
    examples: dict[int, str] = {}
    with suppress(JobFailed):  # An example that hangs or crashes is left for its step to report.
        for answer in apart(lambda: "the data set", lambda: sample_examples(model), 8 * SAMPLING_SECONDS):
            examples.update([msgspec.msgpack.decode(answer, type=tuple[int, str])])
    resident = loaded.rss - loaded.shared + _RUNTIME + libraries + (len(code) - most_code) * BLOCK
    footprint = max(resident, _reserved(memory, loaded.data, loaded.vms))
    surveyed = assemble(model, file, probes, msgspec.msgpack.decode(kernels), examples, footprint)
    return msgspec.structs.replace(surveyed, code=code, compiler=compiles, call_times=log.close())


def _probe_alike(model: Model, probes: list[Probe], before: _Probed | None, memory: int) -> Iterator[_Probed]:
    """The layer after `probes`, and those that follow it from the same builder. They are added to `probes`."""
    _limit_growth(2 * memory + _RESERVED)  # A layer that is far too big must not take the host down.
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


def _limit_growth(size: int) -> None:
    soft, hard = resource.getrlimit(resource.RLIMIT_DATA)
    limit = psutil.Process().memory_info().data + size
    if soft == resource.RLIM_INFINITY or limit < soft:
        resource.setrlimit(resource.RLIMIT_DATA, (limit, hard))


def _apart(
    what: Callable[[], str], produce: Callable[[], Iterator[object]], threads: int, patience: float, log: CallLog
) -> Iterator[bytes]:
    """What `produce` yields in a child process, encoded. `what` names the one that is due."""
    (ours, theirs), parent = Pipe(duplex=False), os.getpid()
    if (child := os.fork()) == 0:
        die_with_parent(parent)
        torch.set_num_threads(threads)
        _produce(what, produce, theirs)
    theirs.close()
    try:
        while log.wait(ours, patience):
            if not (answer := ours.recv_bytes()):
                return
            if answer[:1] == _FAILURE:
                failure = msgspec.msgpack.decode(answer[1:], type=_Failure)
                raise error_for(failure.status, failure.message)
            yield answer[1:]
        raise JobFailed(
            f"The job failed at step 1: {what()} gave no result in {patience:g} s. "
            "If it needs longer, raise --call-timeout."
        )
    except EOFError:
        raise JobFailed(f"The job failed at step 1: {what()} crashed its process, or ran out of memory.") from None
    finally:
        ours.close()
        os.kill(child, signal.SIGKILL)
        os.waitpid(child, 0)


def _produce(what: Callable[[], str], produce: Callable[[], Iterator[object]], pipe: Connection) -> None:
    try:
        try:
            for item in produce():
                pipe.send_bytes(_ITEM + msgspec.msgpack.encode(item))
            ending = b""
        except Exception as error:
            if isinstance(error, MemoryError) or any(text in str(error) for text in _ALLOCATION_FAILED):
                remedy = "Raise --memory, split the layer, or lower micro_batch."
                ending = _failure(Refused(f"A worker has too little memory even for {what()} alone. {remedy}"))
            elif isinstance(error, UnbrokenError):
                ending = _failure(error)
            else:
                raise
        sys.stdout.flush()
        pipe.send_bytes(ending)
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(0)


def _failure(error: UnbrokenError) -> bytes:
    return _FAILURE + msgspec.msgpack.encode(_Failure(str(error), error.status))
