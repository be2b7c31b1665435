"""Turns raw results and logs into figures.

python benchmarks/report.py tables                   # `make report`: README.md's tables and the plot
python benchmarks/report.py cluster LOGS series >> benchmarks/results/cluster-64.jsonl
python benchmarks/report.py time-lost < benchmarks/results/cluster-64.jsonl
"""

import json
import sys
from argparse import ArgumentParser, RawDescriptionHelpFormatter
from pathlib import Path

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
    flags = parser.parse_args()
    if flags.command == "tables":
        from harness import tables  # It needs matplotlib, which only `make bench-setup` installs.

        tables.update()
    elif flags.command == "cluster":
        for series in flags.series:
            for record in figures.run_records(flags.logs, series):
                print(json_line(record))
    else:
        time_lost.print_table([json.loads(line) for line in sys.stdin])


if __name__ == "__main__":
    main()
