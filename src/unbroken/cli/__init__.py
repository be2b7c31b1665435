"""The `unbroken` command: flags and terminal output. The work itself is done by the packages below."""

import time

LAUNCHED = time.time()
"""When the command began, ahead of the slow imports. Its process may be far older, as the shell that became it."""
