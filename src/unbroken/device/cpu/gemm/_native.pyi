def install(wide: bool, /) -> bool:
    """Makes PyTorch call this GEMM from now on, with AVX-512 if `wide`. False if PyTorch's build prevents it."""

def installed() -> bool: ...
