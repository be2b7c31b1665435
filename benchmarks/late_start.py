"""Times a command's first step late in a run: after an import, in a plain resume, and after a new schedule.

taskset -c 0-3 python benchmarks/late_start.py layers=6 schedule=lambda --step 300000
"""

import argparse
import os
import subprocess
import sys
import tempfile
from pathlib import Path

import torch
import torch.distributed.checkpoint as dcp
from torch.distributed.checkpoint.state_dict import get_state_dict

from start import seconds_to_events
from unbroken.job import load_job

JOB = Path(__file__).parent / "jobs" / "decaying.py"


def save_plain_checkpoint(folder: str, arguments: list[str], step: int) -> None:
    """As if a plain loop had got to that step."""
    job = load_job(JOB, arguments)
    model = torch.nn.Sequential(*(build() for build in job.layers))
    optimizer = job.optimizer(list(model.named_parameters()))
    assert isinstance(optimizer, torch.optim.Optimizer)
    model(job.dataset[0][0]).sum().backward()
    optimizer.step()
    for state in optimizer.state.values():
        state["step"].fill_(step)
    weights, moments = get_state_dict(model, optimizer)
    dcp.save({"model": weights, "optimizer": moments}, checkpoint_id=folder, no_dist=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("arguments", nargs="*", metavar="NAME=VALUE")
    parser.add_argument("--step", type=int, default=300_000)
    parser.add_argument("--workers", type=int, default=2)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        save_plain_checkpoint(f"{folder}/plain", args.arguments, args.step)
        environment, program = os.environ | {"XDG_STATE_HOME": folder}, [sys.executable, "-m", "unbroken"]
        command = [*program, "run", str(JOB), "--json", f"--dir={folder}/run", f"--workers={args.workers}"]
        command += [f"--init-from={folder}/plain@{args.step}", f"--set=steps={args.step + 100_000}"]
        command += [f"--set={argument}" for argument in args.arguments]
        for name, decay_after in (("import", 90_000), ("plain resume", 90_000), ("new schedule", 50_000)):
            line = [*command, f"--set=decay_from={args.step + decay_after}"]
            print(f"{name}: {seconds_to_events(line, environment, stops=True)['step']:.1f} s", flush=True)
        subprocess.run([*program, "verify", f"{folder}/run"], env=environment, check=True)


if __name__ == "__main__":
    main()
