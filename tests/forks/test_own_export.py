"""A fork knows its parent's configuration again, whether it comes from code or from a file."""

import dataclasses
from pathlib import Path
from typing import Any

import pytest

from tests.jobs import entries
from unbroken.agent.init_from.recipe import changed_modules
from unbroken.numerics.model import empty_model
from unbroken.preflight.definitions import define
from unbroken.preflight.fingerprint import Definition

transformers = pytest.importorskip("transformers")
SIZES = {"vocab_size": 64, "hidden_size": 16, "intermediate_size": 32, "num_hidden_layers": 1}


def definitions(source: Any, **settings: Any) -> list[Definition]:
    from unbroken.huggingface import CausalLM

    causal = CausalLM(source, pretrained=False, **settings)
    model = empty_model(dataclasses.replace(entries.job(), model=None, layers=causal.layers, tied=causal.tied))
    found = []
    for index in range(len(causal.layers)):
        model.keep(())
        model.build(index, at_start=True)
        found.append(define(model, index))
    return found


@pytest.mark.parametrize("kind", ["LlamaConfig", "Gemma3TextConfig"])
def test_only_another_value_changes_a_layer(tmp_path: Path, kind: str) -> None:
    config = getattr(transformers, kind)(num_attention_heads=2, num_key_value_heads=2, **SIZES)
    config.save_pretrained(tmp_path)
    parent = definitions(config)
    assert list(changed_modules(parent, definitions(str(tmp_path)))) == []
    assert list(changed_modules(parent, definitions(str(tmp_path), max_position_embeddings=7)))
