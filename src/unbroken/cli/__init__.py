"""The `unbroken` command: flags and terminal output. The work itself is done by the packages below."""

import time

IMPORTED = time.time()
"""When the command began, ahead of the slow imports."""
