"""A list in which a test notes the calls of a schedule. A schedule may not change a plain list, but it may log."""

import logging


class UnseenList(list[int], logging.Logger):
    pass
