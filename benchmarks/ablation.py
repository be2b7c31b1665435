"""Two runs side by side that leave out opposite parts in each step: ablation.py SETTING STEPS [WORKERS]."""

import math
import os
import statistics
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace

import numpy

from harness.local import account
from harness.local.contenders import Trial, Variant, run_unbroken
from harness.settings import SETTINGS
from harness.timing import timing
from unbroken.ablation import PATTERNS, is_off

setting, steps, cores = SETTINGS[sys.argv[1]], int(sys.argv[2]), sorted(os.sched_getaffinity(0))
if sys.argv[3:]:
    setting = replace(setting, workers=int(sys.argv[3]), stages=1).with_arguments("batch=16")


def run(side):
    trial = Trial(setting, cores[-setting.workers :] if side else cores[: setting.workers], 4, steps, None, False)
    with tempfile.TemporaryDirectory() as directory:
        log, _ = run_unbroken(Variant("", variables={"ABLATE": str(side)}), trial, directory)
    timed = timing(log, trial.timed, None, setting.workers, None)
    print(timed.goodput, timed.bits, timed.peak_mib, [account.layout_shape([e]) for e in log.events if e["event"] == "layout"])
    print(*(round(100 * seconds) for seconds in timed.step_seconds))
    return timed.step_seconds


with ThreadPoolExecutor() as threads:
    first, second = threads.map(run, (0, 1))
ratios = numpy.array([math.log(a / b) for a, b in zip(first, second, strict=True)])
signs = numpy.array([[1] + [1 - 2 * is_off(name, 5 + i, 0) for name in PATTERNS] for i in range(steps)])
effects, residual = numpy.linalg.lstsq(signs, ratios, rcond=None)[:2]
error = math.sqrt(residual[0] / (steps - signs.shape[1]) / steps)
for name, effect in zip(["the first side", *PATTERNS], effects, strict=True):
    print(f"{name} costs {effect:+.2%} ± {error:.2%}")
print("median step", statistics.median(first + second))
