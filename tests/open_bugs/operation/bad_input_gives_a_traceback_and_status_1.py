"""Some bad input gives a Python traceback and status 1, which means "the job failed or a save is damaged".

Promise (docs/commands.md): the exit status is "2 for bad input". CONTRIBUTING.md: an error says what to do next.
Trigger: a very long --deadline, a number beyond 64 bits, a path or --set that is not UTF-8, or a closed standard output.
What happens: OverflowError, UnicodeEncodeError or AttributeError, with a traceback and status 1.
What should happen: each either works, or is refused with a message and status 2.
"""

import subprocess

from common import SMALL, main

CASES = {
    "--deadline 1000h": "--deadline 1000h",
    "--memory 99999999999T": "--memory 99999999999T",
    "--save-every 1e23": "--save-every " + "9" * 23,
    "--dir in Latin-1": "--dir \"$(printf 'caf\\351')\"",
    "--set in Latin-1": "--set \"slow_if=$(printf 'caf\\351')\"",
    "closed stdout": ">&-",
}


def scenario(scene):
    bad = []
    for number, (name, words) in enumerate(CASES.items()):
        line = f'exec unbroken run "$0" --dir run-{number} --set steps=3 {words}'
        done = subprocess.run(
            ["sh", "-c", line, SMALL], capture_output=True, cwd=scene.folder, env=scene.env, timeout=30
        )
        bad += [name] * (done.returncode not in (0, 2) or b"Traceback" in done.stderr)
    return bool(bad), f"{len(bad)} of {len(CASES)} cases crashed: {bad}"


main(scenario)
