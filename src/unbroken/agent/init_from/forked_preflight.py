"""Adds a fork's origin to the preflight's result. The agent does that, so this file must not import PyTorch."""

from msgspec.structs import replace

from unbroken.checkpoint.records.run import RunRecord
from unbroken.preflight.fingerprint import InitialWeights, PreflightResult


def for_run(preflight: PreflightResult, run: RunRecord, directory: str) -> PreflightResult:
    """The preflight is the same for a fork as for any run. This adds what differs."""
    if run.origin is None:
        return preflight
    weights = InitialWeights(directory, run.id, run.origin.parts) if run.origin.weights_only else None
    order = run.origin.applied_to(preflight.profile.order)
    return replace(preflight, profile=replace(preflight.profile, order=order), initial_weights=weights)


def needs_first_weights(preflight: PreflightResult) -> bool:
    """Whether a layer of a fork with --weights-only needs the parent's weights at every build, also after step 0."""
    return any(layer.may_keep_first_weights for layer in preflight.definitions)
