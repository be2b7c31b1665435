"""Times a job from the command to step 1, and from a resume's command to its first step.

    taskset -c 0-11 python benchmarks/start.py benchmarks/jobs/llama.py blocks=8 width=512 --workers 12 --stages 4

With --plain it times data-parallel PyTorch under torchrun, on as many processes and with no checks.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path


def seconds_to_events(command: list[str], environment: dict[str, str], stops: bool) -> dict[str, float]:
    """When each kind of event first came. If it `stops`, the command gets SIGTERM after its first step."""
    began, seconds = time.monotonic(), dict[str, float]()
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as process:
        for line in process.stdout or ():
            kind = json.loads(line)["event"]
            if kind == "step" and kind not in seconds and stops:
                process.terminate()
            seconds.setdefault(kind, time.monotonic() - began)
    return seconds


def plain_step(args: argparse.Namespace, checkpoint: Path) -> None:
    """One process's part of one step. It resumes from the checkpoint if there is one, and otherwise writes it."""
    import torch

    from harness import plain

    job = plain.load_like_for_like(args.job, args.arguments)
    torch.distributed.init_process_group("gloo")
    rank, model = torch.distributed.get_rank(), plain.build(job)
    optimizer = job.optimizer(list(model.named_parameters()))
    assert isinstance(optimizer, torch.optim.Optimizer)
    if resumes := checkpoint.exists():
        for part, state in zip((model, optimizer), torch.load(checkpoint, mmap=True), strict=True):
            part.load_state_dict(state)
    for first in range(0, job.global_batch, job.micro_batch)[rank :: args.workers]:
        inputs, target = plain.load(job, range(first, first + job.micro_batch))
        job.loss(model(*inputs), target)[0].backward()
    for parameter in model.parameters():
        torch.distributed.all_reduce(parameter.grad)
    optimizer.step()
    if rank == 0:
        print(json.dumps({"event": "step"}), flush=True)
        if not resumes:
            torch.save([model.state_dict(), optimizer.state_dict()], checkpoint)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job")
    parser.add_argument("arguments", nargs="*", metavar="NAME=VALUE")
    parser.add_argument("--workers", type=int, default=12)
    parser.add_argument("--stages", type=int, default=4)
    parser.add_argument("--plain", action="store_true")
    args = parser.parse_args()
    if "PLAIN_CHECKPOINT" in os.environ:
        return plain_step(args, Path(os.environ["PLAIN_CHECKPOINT"]))
    with tempfile.TemporaryDirectory() as folder:
        environment = os.environ | {"XDG_STATE_HOME": folder, "PLAIN_CHECKPOINT": f"{folder}/plain.pt"}
        if args.plain:
            from unbroken.agent.processes.fork_client import warm_environment
            from unbroken.device.arithmetic import Arithmetic

            command = [sys.executable, "-m", "torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
            command += [f"--nproc-per-node={args.workers}", *sys.argv]
            environment = warm_environment(Arithmetic()) | environment | {"OMP_NUM_THREADS": "1"}
        else:
            command = [sys.executable, "-m", "unbroken", "run", args.job, "--json", f"--dir={folder}/run"]
            command += [f"--workers={args.workers}", f"--stages={args.stages}"]
            command += [f"--set={argument}" for argument in args.arguments]
        for name in ("new", "resumed"):
            seconds = seconds_to_events(command, environment, stops=not args.plain)
            shown = (kind for kind in ("started", "restored", "step") if kind in seconds)
            print(f"{name}:", ", ".join(f"{kind} {seconds[kind]:.1f} s" for kind in shown))
    return None


if __name__ == "__main__":
    main()
