"""The settings of the whole process, or of a thread, that change how PyTorch computes."""

import sys

import torch

from unbroken.device.interface import default_device
from unbroken.torch_private import active_modes


def process_settings() -> dict[str, object]:
    """By their names in a message. They include the `modes`."""
    precision = torch.backends.mkldnn.matmul.fp32_precision  # type: ignore[attr-defined]
    return (
        {
            "the default dtype": torch.get_default_dtype(),
            "the number of threads": torch.get_num_threads(),
            "the precision of matmul": "ieee" if precision == "none" else precision,  # Set and put back, it is "ieee".
            "the use of oneDNN": torch.backends.mkldnn.enabled,
            "the use of deterministic algorithms": torch.are_deterministic_algorithms_enabled(),
            "the choice of attention kernels": torch.backends.cuda.flash_sdp_enabled(),
            "the flushing of denormal numbers": sys.float_info.min / 2 == 0,
        }
        | default_device().settings()
        | modes()
    )


def modes() -> dict[str, bool]:
    """Whether each mode that is meant for a `with` block is on. Modes belong to a thread, and some keep a cache."""
    return {
        "autocast": torch.is_autocast_enabled("cpu") or torch.is_autocast_enabled("cuda"),
        "the recording of gradients": not torch.is_grad_enabled(),
        "inference mode": torch.is_inference_mode_enabled(),
    } | active_modes()
