"""Turns raw results and logs into figures.

python benchmarks/report.py tables                   # `make report`: README.md's tables and the plot
python benchmarks/report.py cluster LOGS series >> benchmarks/results/cluster-64.jsonl
python benchmarks/report.py time-lost < benchmarks/results/cluster-64.jsonl
python benchmarks/report.py breakdown LOGS --run series/01-now     # where the time of a run on a cluster went
python benchmarks/report.py breakdown runs/gpt --ideal 24000       # or of any run that was given --trace
"""

import json
import sys
from argparse import ArgumentParser, RawDescriptionHelpFormatter
from pathlib import Path

from harness.breakdown import report as breakdown
from harness.cluster import figures, time_lost
from harness.results import json_line


def main() -> None:
    parser = ArgumentParser(description=__doc__, formatter_class=RawDescriptionHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("tables", help="update the tables and the plot from results/")
    cluster = commands.add_parser("cluster", help="print one JSON line for each run in the logs of cluster.py")
    cluster.add_argument("logs", type=Path, help="a folder that holds every host's --out, at any depth")
    cluster.add_argument("series", nargs="+", help="the last part of the series' --dir; `series` with --serve")
    commands.add_parser("time-lost", help="read such lines from stdin, and print the time lost to each kind of fault")
    add = commands.add_parser("breakdown", help="print where one run's time went").add_argument
    add("source", help="a run's --dir; with --run, a folder that holds every host's --out")
    add("--run", metavar="SERIES/RUN", help="one run in the logs of cluster.py")
    add("--ideal", type=float, help="in tokens per second (default: what the series measured)")
    add("--warm-up", type=int, default=4, help="steps that are left out (default: 4)")
    flags = parser.parse_args()
    if flags.command == "tables":
        from harness import tables  # It needs matplotlib, which only `make bench-setup` installs.

        tables.update()
    elif flags.command == "cluster":
        for series in flags.series:
            for record in figures.run_records(flags.logs, series):
                print(json_line(record))
    elif flags.command == "breakdown":
        if flags.run:
            source = breakdown.from_logs(Path(flags.source), *flags.run.split("/"))
        else:
            source = breakdown.from_directory(flags.source)
        source.ideal = flags.ideal or source.ideal
        print(*breakdown.report(source, flags.warm_up), sep="\n")
    else:
        time_lost.print_table([json.loads(line) for line in sys.stdin])


if __name__ == "__main__":
    main()
