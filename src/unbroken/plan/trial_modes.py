"""A throwaway switch: UNBROKEN_MODES lists options, and each step uses the next one."""

import os

MODES = os.environ.get("UNBROKEN_MODES", "base").split(",")
current = ["base"]
