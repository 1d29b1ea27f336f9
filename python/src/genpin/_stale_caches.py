"""Refuses vectors that come from what a module cached beside earlier weights."""

import copy
from collections.abc import Callable
from typing import Any

import numpy as np
from numpy.typing import ArrayLike

from genpin._layers import stale_caches, undo_caching
from genpin._models import as_array, layers_of

_TOLERANCE = 1e-3  # of the vectors' length


def _stale_names(model: Any) -> list[str]:
    return [f"{type(layer).__name__}.{name}" for layer in layers_of(model) for name in stale_caches(layer)]


def _without_caches(model: Any) -> Any:
    """A copy that shares its parameters."""
    layers = layers_of(model)
    shared = {id(it): it for layer in layers for it in vars(layer).get("_parameters", {}).values()}
    twin = copy.deepcopy(model, shared)
    for layer, other in zip(layers, layers_of(twin), strict=True):
        undo_caching(layer, other)
    return twin


def _differ(vectors: np.ndarray, fresh: np.ndarray) -> bool:
    if vectors.shape != fresh.shape:
        return True
    return bool(np.linalg.norm(vectors - fresh) > _TOLERANCE * np.linalg.norm(fresh))


def embed_checked(model: Any, batch: Any, embed: Callable[[Any, Any], ArrayLike]) -> ArrayLike:
    """Only a run without a cache tells whether it follows from the weights.

    `embed` may use up its input. So the first call is the one that counts, and a second is made only if the
    first has left such a cache as it was, or only added to it.
    """
    if not _stale_names(model):
        return embed(model, batch)
    copies: tuple[Any, Any] | Exception
    try:
        copies = _without_caches(model), copy.deepcopy(batch)
    except Exception as error:  # That does no harm if the first call renews the cache.
        copies = error
    output = embed(model, batch)
    if not (names := _stale_names(model)):
        return output
    vectors = as_array(output).copy()
    refusal = RuntimeError(
        f"{', '.join(names)} was cached beside other weights, and embed cannot be shown to give the same "
        "vectors without it: clear it whenever the weights change"
    )
    if isinstance(copies, Exception):
        raise refusal from copies
    try:
        fresh = as_array(embed(*copies)).astype(float)
    except Exception as error:
        raise refusal from error
    if _differ(vectors, fresh):
        raise refusal
    # The second call may have filled the same array again. Otherwise a frame must keep its labels.
    return output if np.array_equal(as_array(output), vectors) else vectors
