def recycle(on: bool, /) -> None:
    """`Device.recycle_memory`."""
