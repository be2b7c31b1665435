"""Times a run that has happened, such as one on a cluster, from its events. Prints JSON.

unbroken verify DIR && unbroken history DIR | python benchmarks/recorded.py --ideal 76000
"""

import json
import sys
from argparse import ArgumentParser
from dataclasses import asdict

from timing import Watched, timing


def main() -> None:
    parser = ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--ideal", type=float, help="tokens a second: the sum of what ideal.py gave on each host")
    parser.add_argument("--warm-up", type=int, default=12, help="steps that are not timed, at least 1 (default: 12)")
    flags = parser.parse_args()
    events = [json.loads(line) for line in sys.stdin if line.startswith('{"event"')]
    figures = asdict(timing(Watched(events[0]["time"], events, [], 0), flags.warm_up, flags.ideal, 1, None))
    print(json.dumps({key: figures[key] for key in ("goodput", "share", "median_step", "p99_step", "step_seconds")}))


if __name__ == "__main__":
    main()
