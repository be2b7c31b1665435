"""`local.py once`: one short run of each variant of Unbroken, without the ideal or the peers, to try out a change."""

from argparse import Namespace

from harness.local.contenders import Trial, Variant, time_once
from harness.settings import chosen_cores, chosen_setting


def main(flags: Namespace) -> int:
    trial = Trial(chosen_setting(flags), chosen_cores(flags), flags.warm_up, flags.steps, slowdown=None, pinned=False)
    for variant in flags.unbroken or [Variant("unbroken")]:
        timed = time_once(variant, trial, layer_seconds=(), ideal=None)
        if timed is None:
            return 1
        print(
            f"{flags.setting} {variant.name}: {timed.goodput:.0f} tokens/s, median step {timed.median_step:.3f} s, "
            f"slowest {timed.p99_step:.3f} s, step 1 after {timed.first_step:.1f} s, {timed.layouts} layouts, "
            f"{timed.peak_mib} MiB, hash of all steps {timed.bits}",
            flush=True,
        )
    return 0
