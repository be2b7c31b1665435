"""Tiny configurations of transformers' causal models, and transformers' own training loop to compare with."""

import copy
from typing import Any

import torch
from torch import Tensor
from transformers import CONFIG_MAPPING, AutoModelForCausalLM, PreTrainedConfig

from unbroken import Job
from unbroken.errors import Refused
from unbroken.huggingface import CausalLM
from unbroken.numerics import reference
from unbroken.numerics.model import empty_model

VOCABULARY, LENGTH, STEPS, BATCH, MICRO_BATCH, RATE = 64, 12, 3, 4, 2, 0.05
CLIP_NORM = 1.0
"""Some tiny models have such steep gradients that unclipped steps would amplify any rounding error."""
_SIZES = {
    VOCABULARY: """vocab_size vocab_size_per_layer_input unpadded_vocab_size encoder_hash_byte_group_vocab
        max_position_embeddings n_positions max_seq_len mamba_d_ssm""",
    32: """hidden_size d_model n_embd emb_dim embed_dim word_embed_proj_dim embedding_size input_embedding_size
        output_embedding_size lru_width attention_hidden_size embedding_dim""",
    24: """intermediate_size ffn_dim decoder_ffn_dim encoder_ffn_dim n_inner d_inner dff d_ff dim_ff ffn_hidden_size
        intermediate_size_mlp dense_intermediate_size shared_intermediate_size shared_expert_intermediate_size
        moe_shared_expert_intermediate_size prefix_dense_intermediate_size""",
    16: """moe_intermediate_size expert_ffn_hidden_size kv_lora_rank q_lora_rank o_lora_rank mamba_d_head index_head_dim
        head_dim d_head dim_head kv_channels v_head_dim global_head_dim swa_head_dim qk_head_dim""",
    8: """qk_rope_head_dim qk_nope_head_dim rotary_dim linear_key_head_dim linear_value_head_dim mamba_d_state
        state_size ssm_state_size mamba_head_dim hidden_size_per_layer_input chunk_size mamba_chunk_size
        index_topk linear_head_dim""",
    5: "sliding_window sliding_window_size attention_chunk_size window_size attention_window_size",
    4: "num_experts num_local_experts n_routed_experts moe_num_experts mamba_n_heads mamba_num_heads zero_expert_num",
    2: """num_attention_heads n_head n_heads num_heads decoder_attention_heads encoder_attention_heads
        num_key_value_heads num_experts_per_tok moe_topk moe_k top_k_experts linear_num_key_heads
        linear_num_value_heads index_n_heads o_groups linear_num_heads num_experts_per_token
        swa_num_attention_heads swa_num_key_value_heads""",
    1: "n_group num_expert_group topk_group n_groups mamba_n_groups first_k_dense_replace",
}
_SETTINGS = {name: size for size, names in _SIZES.items() for name in names.split()}
_SETTINGS |= {"pad_token_id": 0, "bos_token_id": 1, "eos_token_id": 2, "is_decoder": True, "output_router_logits": True}
_NEEDED = {"pad_token_id", "num_key_value_heads", "n_routed_experts", "num_experts_per_tok"}
"""Set even where the default is None."""
_DEPTHS = ("num_hidden_layers", "n_layer", "n_layers", "num_layers", "decoder_layers", "encoder_layers", "depth")
_QWEN4 = {"indexer_n_heads": 2, "indexer_kv_heads": 1, "indexer_head_dim": 16, "indexer_budget": 8}
_QWEN4 |= {"indexer_compress_ratio": 2, "hc_lowrank": 8}
_SPECIAL: dict[str, dict[str, Any]] = {
    "opt": {"word_embed_proj_dim": 16},
    "mamba2": {"num_heads": 4},
    "gpt_neo": {"attention_types": [[["global", "local"], 2]]},
    "cpmant": {"init_std": 0.02},
    "dots3_note_text": {"per_layer_config": {}, "shared_experts_intermediate_size": 16, "head_dim": 16},
    "dots1": {"n_shared_experts": 1},
    "dbrx": {
        "attn_config": {"kv_n_heads": 2, "rope_theta": 1e4, "clip_qkv": 8.0},
        "ffn_config": {"hidden_size": 32, "ffn_hidden_size": 24, "moe_num_experts": 4},
    },
    "gemma3n_text": {
        "num_kv_shared_layers": 0,
        "intermediate_size": [24] * 4,
        "activation_sparsity_pattern": [0.0] * 4,
    },
    "kolibri1_1": {
        "index_num_heads": 1,
        "index_pool_size": 16,
        "index_compression": 2,
        "mlp_only_intermediate_size": 24,
    },
    "qwen4_exp_text": _QWEN4,
    "cohere_compass_text": {"rope_parameters": {"full_attention": {"rope_type": "default", "rope_theta": 1e4}}},
    "gemma4_text": {"num_kv_shared_layers": 2, "layer_types": ["sliding_attention", "full_attention"] * 2},
    "lfm2_moe": {"layer_types": ["conv", "full_attention"] * 2},
    "mimo_v2_flash": {"num_key_value_heads": 1},
    "reformer": {"axial_pos_embds": False, "attn_layers": ["local"] * 4, "local_attn_chunk_length": 4},
    "xmod": {"default_language": "en_XX"},
    "zamba": {"num_hidden_layers": 6, "attn_layer_period": 2, "attn_layer_offset": 1, "attention_hidden_size": 64},
    "zamba2": {"layers_block_type": ["mamba", "hybrid"] * 2, "attention_hidden_size": 64},
    "youtu": {"pad_token_id": None},  # Or `from_pretrained` would zero that token's embedding, unlike the files.
    "zaya": {"num_experts_per_tok": 1},
    **{name: {"head_dim": 16} for name in ("ministral", "hunyuan_v1_dense", "hunyuan_v1_moe")},
    "codegen": {"n_head": 4},
    "gemma3_text": {"layer_types": ["sliding_attention", "full_attention"] * 2},
}


def tiny_config(model_type: str, depth: int = 4, **changes: Any) -> Any:
    """The type's default configuration with small sizes, no dropout, and its balance loss if it has one."""
    kind = CONFIG_MAPPING[model_type]
    return kind(**_tiny_settings(kind(), depth) | changes)


def _tiny_settings(default: Any, depth: int) -> dict[str, Any]:
    settings: dict[str, Any] = {}
    for name, value in vars(default).items():
        if isinstance(value, PreTrainedConfig):
            settings[name] = _tiny_settings(value, depth) | {"model_type": value.model_type}
        elif name in _DEPTHS:
            settings[name] = depth
        elif name in _SETTINGS and (value is not None or name in _NEEDED):
            settings[name] = _SETTINGS[name]
        elif isinstance(value, float) and ("drop" in name or "jitter" in name):
            settings[name] = 0.0
    if "qk_rope_head_dim" in settings and "head_dim" in settings:
        settings["head_dim"] = settings["qk_rope_head_dim"]
    return settings | copy.deepcopy(_SPECIAL.get(default.model_type, {}))


def save_model(model_type: str, folder: Any, depth: int = 4, **changes: Any) -> Any:
    """All its weights differ from their initial values, so that each one matters, and is missed if it is not loaded."""
    torch.manual_seed(0)
    model = AutoModelForCausalLM.from_config(tiny_config(model_type, depth, **changes))
    for weight in model.parameters():
        weight.data += 0.1 * torch.randn_like(weight)
    model.save_pretrained(folder)
    return model


def examples(form: str) -> list[dict[str, Tensor]]:
    """Sequences that are "plain", "padded" on the left or the right, or "packed" with two documents each."""
    rows = torch.randint(3, VOCABULARY, (STEPS * BATCH, LENGTH), generator=torch.Generator().manual_seed(1))
    made, place = [], torch.arange(LENGTH)
    for number, row in enumerate(rows):
        cut, example = 1 + number % 5, {"input_ids": row, "labels": row}
        if form == "padded":
            mask = place >= cut if number % 2 else place < LENGTH - cut
            labels = row.masked_fill(~(mask & mask.roll(1)), -100)
            example = {"input_ids": row * mask, "attention_mask": mask.long(), "labels": labels}
        elif form == "packed":
            positions = torch.where(place < cut + 2, place, place - cut - 2)
            example |= {"position_ids": positions, "labels": row.masked_fill(positions == 0, -100)}
        made.append(example)
    return made


def job_of(model: CausalLM, form: str = "plain", **changes: Any) -> Job:
    fields = {"dataset": examples(form), "loss": model.loss, "steps": STEPS, "shuffle": False}
    return Job(
        layers=model.layers,
        tied=model.tied,
        optimizer=lambda named: torch.optim.SGD([p for _, p in named], lr=RATE),
        clip_norm=CLIP_NORM,
        global_batch=BATCH,
        micro_batch=MICRO_BATCH,
        **fields | changes,
    )


def job(source: str, form: str = "plain", lora: dict[str, Any] | None = None, pretrained: bool = True) -> Job:
    if lora is None:
        return job_of(CausalLM(source, pretrained=pretrained), form)
    from peft import LoraConfig

    return job_of(CausalLM(source, LoraConfig(**lora), pretrained=pretrained), form)


def results(job: Job) -> Tensor:
    """Each step's loss and gradient norm, by Unbroken's arithmetic."""
    return torch.tensor([(result.loss, result.grad_norm) for *_, result in reference.train(empty_model(job))])


def own_results(model: Any, form: str = "plain", shifts: bool = True) -> Tensor:
    """Likewise in a plain loop with the model's own loss, where a micro-batch counts by its number of targets."""
    weights, found = [p for p in model.train().parameters() if p.requires_grad], []
    optimizer = torch.optim.SGD(weights, lr=RATE)
    for rows in torch.utils.data.DataLoader(examples(form), BATCH):
        optimizer.zero_grad()
        counts, total = (rows["labels"][:, int(shifts) :] != -100).sum(1), 0.0
        for start in range(0, BATCH, MICRO_BATCH):
            part = slice(start, start + MICRO_BATCH)
            loss = model(**{name: tensor[part] for name, tensor in rows.items()}, use_cache=False).loss
            (loss := loss * counts[part].sum() / counts.sum()).backward()
            total += loss.item()
        found.append(
            (total, torch.nn.utils.get_total_norm([p.grad.double() for p in weights if p.grad is not None]).item())
        )
        torch.nn.utils.clip_grad_norm_(weights, CLIP_NORM)
        optimizer.step()
    return torch.tensor(found)


def own_documents_leak(model: Any) -> bool:
    """Whether transformers' own model gives the second document of a packed row other logits than it has alone."""
    tokens, positions = examples("plain")[0]["input_ids"][None, :10], torch.arange(5)[None]
    packed = model.eval()(input_ids=tokens, position_ids=positions.repeat(1, 2), use_cache=False).logits
    alone = model(input_ids=tokens[:, 5:], position_ids=positions, use_cache=False).logits
    return not torch.allclose(packed[:, 5:], alone, rtol=0, atol=1e-4)


def refuses_packing(model: CausalLM) -> bool:
    example = examples("packed")[0]
    try:
        model.check_packing(
            model.layers[0](), [(({name: example[name][None] for name in example if name != "labels"},), None)]
        )
    except Refused as refusal:
        return "cannot train on packed batches" in str(refusal)
    return False


def agree(found: Tensor, expected: Tensor) -> bool:
    """All losses are within 1e-4. The first step, before any rounding error could grow, is held to more."""
    losses_agree = torch.allclose(found[:, 0], expected[:, 0], rtol=0, atol=1e-4)
    return losses_agree and torch.allclose(found[0], expected[0], rtol=1e-5, atol=0)
