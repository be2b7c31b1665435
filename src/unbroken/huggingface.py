"""Splits a Hugging Face causal language model into a job's layers, and exports it back. See docs/huggingface.md."""

from importlib.util import find_spec

from unbroken.errors import Refused

if find_spec("transformers") is None:
    raise Refused("unbroken.huggingface needs transformers: run `pip install 'unbroken[huggingface]'`.")

from unbroken.integrations.huggingface.export import export
from unbroken.integrations.huggingface.loss import dpo_loss, token_loss
from unbroken.integrations.huggingface.model import CausalLM

__all__ = ["CausalLM", "dpo_loss", "export", "token_loss"]
