def install(wide: bool, /) -> bool:
    """Makes PyTorch call our product, for good, with AVX-512 if `wide`. False if its build does not allow that."""

def installed() -> bool: ...
