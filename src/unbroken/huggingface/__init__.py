"""Causal language models of Hugging Face's transformers as a job's layers, and back. See docs/huggingface.md."""

from importlib.util import find_spec

from unbroken.errors import Refused

if find_spec("transformers") is None:
    raise Refused("unbroken.huggingface needs transformers: run `pip install 'unbroken[huggingface]'`.")

from unbroken.huggingface.export import export
from unbroken.huggingface.model import CausalLM, token_loss

__all__ = ["CausalLM", "export", "token_loss"]
