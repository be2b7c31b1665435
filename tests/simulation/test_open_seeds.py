"""Seeds of `make simulate` that show an open bug."""

import pytest

from tests.simulation.run import simulate
