"""Trains every causal type that transformers has, and compares it with transformers' own loop. Takes some minutes.

    python -m tests.integrations.all_types [TYPE...]

Exits 1 if a type is neither equal nor refused. A type that transformers itself cannot train when tiny is "untried".
"""

import sys
import tempfile
import warnings
from collections import Counter
from contextlib import suppress
from multiprocessing import get_context

import torch
import transformers
from transformers import AutoModelForCausalLM
from transformers.models.auto.modeling_auto import MODEL_FOR_CAUSAL_LM_MAPPING_NAMES

from tests.integrations.test_as_from_pretrained import assert_begins_as, tokenizer_with_new_tokens
from tests.integrations.tiny_models import (
    agree,
    examples,
    job_of,
    own_documents_leak,
    own_results,
    refuses_packing,
    results,
    save_model,
    tiny_config,
)
from unbroken.errors import Refused
from unbroken.huggingface import CausalLM, token_loss

_MOST_WEIGHTS = 60_000_000


def verdict(model_type: str) -> tuple[str, str, str]:
    with tempfile.TemporaryDirectory() as folder:
        try:
            forms = _save_and_try(model_type, folder)
        except Exception as error:
            return model_type, "untried", repr(error)[:200]
        try:
            return model_type, *_compare(folder, forms)
        except Refused as error:
            return model_type, "refused", str(error)[:300]
        except Exception as error:
            return model_type, "FAILED", repr(error)[-500:]


def _save_and_try(model_type: str, folder: str) -> list[str]:
    """Returns the forms of input on which transformers can train the model."""
    with torch.device("meta"):
        if AutoModelForCausalLM.from_config(tiny_config(model_type)).num_parameters() > _MOST_WEIGHTS:
            raise MemoryError("the configuration is still large")
    save_model(model_type, folder)
    model = AutoModelForCausalLM.from_pretrained(folder)
    own_results(model)
    forms = ["plain"]
    for form in ("padded", "packed"):
        with suppress(TypeError, ValueError, RuntimeError):
            own_results(model, form)
            forms.append(form)
    return forms


def _compare(folder: str, forms: list[str]) -> tuple[str, str]:
    tokens = examples("plain")[0]["input_ids"][None]
    own = AutoModelForCausalLM.from_pretrained(folder)(input_ids=tokens, labels=tokens, use_cache=False)
    # The decoders of translation models take labels that are shifted already.
    model, shifts = CausalLM(folder), not torch.isclose(own.loss, torch.div(*token_loss(own.logits, tokens)))
    if "packed" in forms:
        is_refused, leaks = refuses_packing(model), own_documents_leak(AutoModelForCausalLM.from_pretrained(folder))
        if is_refused != leaks:
            return "WRONG", f"packed: {leaks=} in transformers, and {is_refused=}"
        forms = forms[:-1] if leaks else forms
    for form in forms:
        found = results(job_of(model, form, loss=model.loss if shifts else token_loss))
        if not agree(found, expected := own_results(AutoModelForCausalLM.from_pretrained(folder), form, shifts)):
            return "WRONG", f"{form}: {found.tolist()} instead of {expected.tolist()}"
    _compare_first_weights(folder)
    notes = [*forms, *([] if shifts else ["(with token_loss)"])]
    try:
        for build in CausalLM(folder, pretrained=False).layers:
            build()
    except Refused:
        notes.append("(only from a checkpoint)")
    return "equal", " ".join(notes)


def _compare_first_weights(folder: str) -> None:
    """In 16 bits, and with added tokens, unless that is refused."""
    for dtype in (torch.float16, torch.bfloat16):
        with suppress(Refused):
            assert_begins_as(CausalLM(folder, dtype=dtype), AutoModelForCausalLM.from_pretrained(folder, dtype=dtype))
    with suppress(Refused):
        grown = CausalLM(folder, tokenizer=(tokenizer := tokenizer_with_new_tokens()))
        own = AutoModelForCausalLM.from_pretrained(folder)
        if len(tokenizer) > own.get_input_embeddings().weight.shape[0]:
            own.resize_token_embeddings(len(tokenizer))
        assert_begins_as(grown, own, tolerance=1e-4)


def main() -> int:
    warnings.simplefilter("ignore")
    transformers.logging.set_verbosity_error()
    transformers.logging.disable_progress_bar()
    torch.set_num_threads(1)
    counts, types = Counter[str](), sys.argv[1:] or MODEL_FOR_CAUSAL_LM_MAPPING_NAMES
    with get_context("fork").Pool(8) as pool:
        for model_type, result, detail in pool.imap_unordered(verdict, types):
            print(f"{result:8} {model_type:28} {detail}", flush=True)
            counts[result] += 1
    print(dict(counts))
    return int(bool(counts["WRONG"] + counts["FAILED"]))


if __name__ == "__main__":
    sys.exit(main())
