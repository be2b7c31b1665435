"""The features that the generator mixes. Each is source text that names definitions in harmless.py and traps.py.

In that text, the generator fills in {examples} (a data set), {after} (0, or a number of calls or steps that the run
passes early on), {when} (`always` or `is_rare`), {generator}, {channel}, {fork} and {flag}.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field


@dataclass(frozen=True)
class Feature:
    layers: Sequence[str] = ()
    """Builders that follow each other in the model."""
    fields: dict[str, str] = field(default_factory=dict)
    """Arguments of `Job`."""
    tied: Sequence[tuple[int, str]] = ()
    """One group of tied weights, with indices into `layers`."""
    top: str = ""
    """A statement at the top of the job file."""
    low_precision: bool = False
    first: bool = False
    """Whether these layers begin the model, and so take float inputs in place of tokens."""
    epochs: bool = False
    """Whether the feature has an effect only when an example is read a second time."""
    must_be_refused: bool = False


def _layers(*builders: str) -> Feature:
    return Feature(builders)


def _job(*builders: str, **fields: str) -> Feature:
    return Feature(builders, fields)


def _scaled(factor: str) -> Feature:
    return _layers(f"partial(Scaled, {factor})")


def _tie(*builders: str) -> Feature:
    return Feature(builders, tied=[(0, "weight"), (len(builders) - 1, "weight")])


_SCHEDULERS = "torch.optim.lr_scheduler"
_HELD_OUT = "torch.utils.data.Subset({examples}, range(2))"

LAYERS = {
    "attention": _layers("Attention"),
    "recurrent": _layers("Recurrent"),
    "layer_norm": _layers("partial(nn.LayerNorm, WIDTH)"),
    "identity": _layers("nn.Identity"),
    "repeated": _layers(*["Block"] * 5),
    "dropout": _layers("partial(nn.Dropout, 0.2)"),
    "stochastic_depth": _layers("StochasticDepth"),
    "experts": _layers("Experts"),
    "recomputed": _layers("Recomputed"),
    "custom_backward": _layers("CustomBackward"),
    "detached": _layers("Detached"),
    "own_input_gradient": _layers("OwnInputGradient"),
    "odd_shapes": _layers("OddShapes"),
    "weight_norm": _layers("lambda: nn.utils.parametrizations.weight_norm(Block())"),
    "frozen": _layers("partial(frozen, 'weight', 'bias')"),
    "half_frozen": _layers("partial(frozen, 'weight')"),
    "reused_in_layer": _layers("reused"),
    "frozen_shared_storage": _layers("frozen_shared_storage"),
    "pretrained": _layers("pretrained", "pretrained"),
    "tie": _tie("Block", "nn.Tanh", "Block"),
    "tie_of_three": Feature(["Block"] * 3, tied=[(1, "bias"), (0, "bias"), (2, "bias")]),
    "frozen_tie": _tie("partial(frozen, 'weight')", "partial(frozen, 'weight')"),
    "float64": _layers("partial(CastTo, torch.float64)", "CastBack"),
    "bfloat16": Feature(["partial(CastTo, torch.bfloat16)", "CastBack"], low_precision=True),
    "float16": Feature(["partial(CastTo, torch.float16)", "CastBack"], low_precision=True),
    "autocast_within": Feature(["Autocast"], low_precision=True),
    "complex": _layers("ToComplex", "FromComplex"),
    "int_bool_none": _layers("WithExtras", "Carry", "TakesExtras"),
    "alias_only_read": _layers("{fork}", "Merge"),
    "alias_carried": _layers("{fork}", "Carry", "Merge"),
    "alias_dropped": _layers("{fork}", "DropSkip"),
    "copy_written": _layers("ForkCopy", "MergeInPlace"),
    "parameter_as_output": _layers("ForkParameter", "Merge"),
    "in_place": _layers("Block", "InPlace"),
    "transposed": _layers("Transposed", "Transposed"),
    "linear_hook": _layers("lambda: masked_gradient(Block())"),
    "observing_hooks": _layers("observed"),
    "forward_hooks": _layers("forward_hooks"),
    "backward_hook": _layers("backward_hook"),
    "activation_hook": _layers("ActivationHook"),
    "counters": _layers("Counted", "Counted"),
    "growing_table": _layers("GrowingTable"),
    "shared_cache": _layers("SharedTable", "SharedTable"),
    "logged_statistics": _layers("Logged", "Logged"),
    "reseeded_generator": _layers("ReseededGenerator"),
    "shared_scratch": _layers("Scratch", "Scratch"),
    "restored_mode": _layers("RestoresMode"),
}

OPTIMIZERS = {
    "sgd": _job(optimizer="lambda named: torch.optim.SGD(parameters_of(named), lr=0.01)"),
    "nesterov": _job(optimizer="lambda named: torch.optim.SGD(named, lr=3e-3, momentum=0.8, nesterov=True)"),
    "adamw": _job(optimizer="lambda named: adamw(parameters_of(named), amsgrad={flag}, foreach={flag})"),
    "rmsprop": _job(optimizer="lambda named: torch.optim.RMSprop(parameters_of(named), lr=1e-3, eps=1e-3)"),
    "adagrad": _job(optimizer="lambda named: torch.optim.Adagrad(parameters_of(named), eps=1e-3)"),
    "groups": _job(optimizer="partial(grouped, vector_rate=3e-3)"),
    "own_optimizer": _job(optimizer="Momentum"),
    "step_hook": _job(
        optimizer="lambda named: with_step_hook(adamw(parameters_of(named)), [].append)",
        after_update="lambda step, named: NORMS.append(named[0][1].detach().zero_())",
    ),
    "two_optimizers": _job(
        optimizer="partial(Combined, picks=lambda _, p: p.ndim == 2, special=partial(torch.optim.SGD, lr=3e-3))"
    ),
    "muon": Feature(
        fields={
            "optimizer": "partial(Combined, picks=lambda _, p: p.ndim == 2 and p.dtype == torch.float32, "
            "special=partial(torch.optim.Muon, lr=3e-3))"
        },
        low_precision=True,
    ),
    # This leaves no room for `learning_rate`, which is refused if the groups start with different rates.
    "group_rates": _job(optimizer="partial(grouped, vector_rate=0.01 * {flag})", learning_rate="None"),
}

SPARSE_OPTIMIZERS = {
    "sgd": OPTIMIZERS["sgd"],
    "sparse_adam": _job(
        optimizer="partial(Combined, picks=lambda name, _: name == '0.weight', "
        "special=partial(torch.optim.SparseAdam, lr=3e-3, eps=1e-4))"
    ),
}

SCHEDULES = {
    "rate": _job(learning_rate="lambda step: 5e-3 / (1 + step / 10)"),
    "cached_rate": _job(learning_rate="cached_rate"),
    "logged_rate": _job(learning_rate="logged_rate"),
    "step_scheduler": _job(lr_scheduler=f"lambda optimizer: {_SCHEDULERS}.StepLR(optimizer, 3, 0.8)"),
    "cosine_scheduler": _job(lr_scheduler=f"lambda optimizer: {_SCHEDULERS}.CosineAnnealingLR(optimizer, 20)"),
    "lambda_scheduler": _job(lr_scheduler=f"lambda optimizer: {_SCHEDULERS}.LambdaLR(optimizer, lambda n: 0.9**n)"),
    "sequential_scheduler": _job(lr_scheduler="warm_up_then_decay"),
}

OTHERS = {
    "cached_data": _job(dataset="Cached({examples})"),
    "augmented_data": _job(dataset="Augmented({examples})"),
    "data_seeded_by_index": _job(dataset="SeededByIndex({examples})"),
    "random_collate": _job(collate="shuffling_collate"),
    "counting_collate": _job(collate="counting_collate"),
    "logging_loss": _job(loss="logging_loss"),
    "in_place_loss": _job(loss="in_place_loss"),
    "sampling_loss": _job(loss="sampling_loss"),
    "float64_loss": _job(loss="float64_loss"),
    "evaluation": _job(eval_dataset=_HELD_OUT, eval_every="4"),
    "clipping": _job(clip_norm="0.5"),
    "idle_clipping": _job(clip_norm="1000"),
    "default_float64": Feature(top="torch.set_default_dtype(torch.float64)"),
    "onednn_off": Feature(top="torch.backends.mkldnn.enabled = False"),
    "flush_denormal": Feature(top="torch.set_flush_denormal(True)"),
    "global_forward_hook": Feature(top="nn.modules.module.register_module_forward_hook(lambda *_: NORMS.append(0))"),
}

TRAPS = {
    "tied_hook_on_first": _tie("lambda: masked_gradient(Block())", "nn.Tanh", "Block"),
    "tied_hook_on_second": _tie("Block", "nn.Tanh", "lambda: masked_gradient(Block())"),
    "tied_clamp_on_both": _tie("lambda: clamped_gradient(Block())", "lambda: clamped_gradient(Block())"),
    "clamping_hook": _layers("lambda: clamped_gradient(Block())"),
    "accumulate_clip": _layers("partial(after_accumulation, clip_accumulated)"),
    "accumulate_scale": _layers("partial(after_accumulation, halve_accumulated)"),
    "update_in_backward": _layers("partial(after_accumulation, update_in_backward)"),
    "hook_from_optimizer": _job(optimizer="hooking_optimizer"),
    "counting_hook": _layers("partial(counting_hook, {after})"),
    "hook_on_every_call": _layers("HooksOnEveryCall"),
    "reads_accumulated": _layers("ReadsAccumulated"),
    "hook_on_alias": _layers("Fork", "partial(MergeWithHook, {when})"),
    "backward_channel": _layers("receives_backward", "SendsBackward"),
    "alias_written": _layers("{fork}", "partial(WritesAlias, {when})"),
    "alias_written_later": _layers("{fork}", "CarryUntouched", "partial(WritesAlias, {when})"),
    "alias_data_written": _layers("{fork}", "WritesAliasData"),
    "disjoint_views_written": _layers("ForkHalves", "MergeInPlace"),
    "alias_compared": _layers("Fork", "ComparesIdentity"),
    "tensor_attribute": _layers("TagsTensor", "ReadsTag"),
    "input_gradient": _layers("KeepsInput", "Carry", "partial(InputGradient, {when})"),
    "target_written": Feature(["InPlace"], {"collate": "input_is_target"}, first=True),
    "shared_data": _layers("shared_data"),
    "overlapping_slices": _layers("overlapping_slices"),
    "detached_view": _layers("partial(DetachedView, {flag})"),
    "storage_in_two_layers": _layers("wraps_storage", "wraps_storage"),
    "storage_read_elsewhere": _layers("wraps_storage", "ReadsStorage"),
    "module_in_two_layers": _layers("singleton", "singleton"),
    "loss_reads_weights": _job("registered", loss="regularised_loss"),
    "layer_counter": _scaled("lambda layer, h: wave(count_call(layer.memory), {after})"),
    "layer_switch": _scaled("lambda layer, h: 0.5 if count_call(layer.memory) > {after} + 1 else 1.0"),
    "global_counter": _scaled("lambda layer, h: wave(count_call(CONTEXT), {after})"),
    "class_counter": _layers(*["partial(ClassCounter, {after})"] * 2),
    "running_mean": _scaled("running_mean"),
    "rescaled_by_rare_input": _scaled("longest_so_far"),
    "previous_input": _scaled("previous_was_rare"),
    "changed_by_evaluation": _job("partial(Scaled, evaluated_before)", eval_dataset=_HELD_OUT, eval_every="25"),
    "stale_weight_cache": _scaled("first_weight"),
    "weight_cache_by_version": _scaled("weight_by_version"),
    "process_id": _scaled("lambda layer, h: 0.5 + os.getpid() % 997 / 2000 if {when}(h) else 1.0"),
    "private_generator": _layers("partial(privately_random, {generator}, {when})"),
    "numbers_itself": _layers(*["NumbersItself"] * 5),
    "changes_buffer": _layers("partial(ChangesBuffer, {when}, {flag})"),
    "changes_weight": _layers("ChangesWeight"),
    "freezes_itself": _layers("partial(FreezesItself, {after})"),
    "forward_channel": _layers("partial(Sends, {channel}, {when})", "nn.Tanh", "partial(Receives, {channel})"),
    "channel_to_earlier_layer": _layers("partial(Receives, {channel})", "partial(Sends, {channel}, {when})"),
    "auxiliary_loss": _job("partial(AuxiliaryLoss, {when})", loss="loss_with_auxiliary"),
    "layer_enters_autocast": _layers("partial(EntersAutocast, {when})"),
    "autocast_at_top": Feature(top="torch.autocast('cpu', torch.bfloat16).__enter__()", low_precision=True),
    "function_mode_at_top": Feature(["Block"], top="HalveTanh().__enter__()"),
    "cached_augmentation": Feature(fields={"dataset": "CachedAugmentation({examples})"}, epochs=True),
    "augments_stored_example": Feature(fields={"dataset": "AugmentsStoredExample({examples})"}, epochs=True),
    "data_counter": _job(dataset="Curriculum({examples}, {after})"),
    "data_generator": _job(dataset="PrivateAugmentation({examples}, {generator}, {when})"),
    "collate_counter": _job(collate="counted_collate({after})"),
    "collate_remembers": _job(collate="mixes_with_previous"),
    "collate_channel": _job("Block", "partial(Receives, 'global')", collate="sending_collate"),
    "loss_counter": _job(loss="scaled_loss(lambda *_: wave(count_call(CONTEXT), {after}))"),
    "loss_history": _job(loss="scaled_loss(normalise_by_history)"),
    "optimizer_counter": _job(optimizer="partial(HiddenCount, after={after} + 1)"),
    "optimizer_shared_counter": _job(optimizer="SharedCount"),
    "optimizer_looks_across": _job(optimizer="partial(LooksAcross, after={after})"),
    "optimizer_generator": _job(optimizer="partial(PrivateNoise, kind={generator}, after={after})"),
    "optimizer_hook_counter": _job(optimizer="partial(decays_in_hook, after={after} + 1)"),
    "rate_steps_scheduler": _job(learning_rate="stepped_scheduler()"),
    "rate_counter": _job(learning_rate="decays_when_called({after})"),
    "rate_reads_loss": _job(
        loss="scaled_loss(record_loss)", learning_rate="lambda step: 0.01 / (1 + CONTEXT.get('loss', 0) / 10)"
    ),
    "rate_channel": _job("partial(Receives, 'global')", learning_rate="annealing_rate"),
    "rate_over_group_rates": Feature(
        fields={"optimizer": "partial(grouped, vector_rate=0.0)", "learning_rate": "lambda step: 3e-3"},
        must_be_refused=True,
    ),
    "scheduler_counter": _job(
        lr_scheduler=f"lambda optimizer: {_SCHEDULERS}.LambdaLR(optimizer, lambda _: wave(count_call(CONTEXT), "
        "{after}))"
    ),
    "scheduler_reads_loss": _job(
        loss="scaled_loss(record_loss)",
        lr_scheduler=f"lambda optimizer: {_SCHEDULERS}.LambdaLR(optimizer, lambda _: 9 / (9 + CONTEXT.get('loss', 0)))",
    ),
}

SECOND_SERIES = 2000
"""Seeds from this one on take their trap, or else one harmless feature, from the next two tables. Adding those to the
tables above would have changed the job of every earlier seed. All of them have rare inputs."""
_OWNERS = ("attribute", "closure", "global")

SECOND_LAYERS = {
    "identity_saves_work": _layers("Fork", "SharesProjection"),
    "unread_attribute": _layers("NamesOutput", "Block"),
    "logged_output_overwritten": _layers("LogsOutput", "InPlace"),
    "logged_output_rarely_overwritten": _layers("LogsOutput", "WritesRarely"),
    **{f"table_in_{owner}_read": _layers(f"partial(ReturnsTable, {owner!r})", "Carry", "Merge") for owner in _OWNERS},
    "refilled_table_overwritten": _layers("partial(RefillsTable, 'attribute')", "NegatesTable"),
    "write_after_reading": _layers("Fork", "WritesAfterReading"),
    "hooked_alias_dropped_later": _layers("Fork", "HooksAndCarries", "DropSkip"),
}

SECOND_TRAPS = {
    "rare_identity": _layers("ForksRarely", "CarryUntouched", "ComparesIdentity"),
    "identity_rarely_compared": _layers("Fork", "ComparesIdentityRarely"),
    "identity_changes_gradient": _layers("Block", "Fork", "DetachesOtherKey"),
    "identity_in_batch": Feature(["ComparesIdentityRarely"], {"collate": "input_twice"}, first=True),
    "rare_attribute": _layers("TagsRarely", "nn.Identity", "ReadsTag"),
    "attribute_rarely_read": _layers("TagsTensor", "ReadsTagRarely"),
    "rare_subclass": _layers("MarksRarely", "ReadsMark"),
    **{
        f"table_in_{owner}_overwritten": _layers(f"partial(ReturnsTable, {owner!r})", "Carry", "NegatesTable")
        for owner in _OWNERS
    },
    "output_of_hook_overwritten": _layers("HookReadsOutput", "WritesRarely"),
    "alias_rarely_read_after_write": _layers("Fork", "RarelyReadsAfterWriting"),
    "detached_alias_rarely_read": _layers("ForkDetached", "partial(MergesRarely, True)"),
    "hooked_alias_rarely_read_later": _layers("Fork", "HooksAndCarries", "partial(MergesRarely, False)"),
}

NEED_RARE_INPUTS = {"rescaled_by_rare_input", "previous_input", "changes_weight"}
"""The traps that need rare inputs, in addition to those in which {when} is `is_rare`."""
GRADIENT_THROUGH_HOOK = "gradient_through_hook"
"""The trap of a job in which `own_input_gradient` happens to follow `activation_hook`."""
