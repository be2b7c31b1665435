"""Builds the stand-in, and prints its variables for `eval`. An argument gives the number of devices."""

import shlex
import sys

from tests.standin import environment

for name, value in environment(*map(int, sys.argv[1:])).items():
    print(f"export {name}={shlex.quote(value)}")
