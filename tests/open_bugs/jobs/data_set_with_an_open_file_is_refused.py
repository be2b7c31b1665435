"""An exact job is refused because the preflight's own forks share the position of the data set's open file.

Promise: only a job that cannot be made exact is refused.
Trigger: a data set that opens its file once, reads a header, and then seeks and reads for each example.
What happens: the preflight forks its processes after the job is loaded. They share the file's offset, but each has its
own copy of Python's buffer, so later ones read wrong bytes. The job is refused, and the message blames a layer. Workers
load the job for themselves, and would have been right. The control reads with os.pread.
What should happen: the job trains with the bits of the control.
"""

import struct

import numpy
from common import FOLDER, bug, gap, load, not_set_up, plain_loop, right, unbroken

JOB, PATH = "job_open_file.py", FOLDER / "records.bin"
PATH.write_bytes(struct.pack("q", 500) + numpy.random.RandomState(0).randn(500, 512).astype("f4").tobytes())

control = unbroken("reference", JOB, "control", path=str(PATH), positional=True).finished("the control")
if gap(control.losses, plain_loop(load(JOB, path=str(PATH), positional=False))[0]) > 1e-4:
    not_set_up("the two ways of reading differ in a plain loop")
run = unbroken("run", JOB, "run", "--workers", 2, path=str(PATH), positional=False)
if run.status != 0:
    bug(f"exit {run.status}: {' '.join(run.errors.split())[:200]}")
right("the job trains") if run.hashes == control.hashes else bug("the job trains with other bits")
