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


def embed_checked(model: Any, batch: Any, embed: Callable[[Any, Any], ArrayLike]) -> ArrayLike:
    """Only a run without a cache tells whether it follows from the weights."""
    if not _stale_names(model):
        return embed(model, batch)
    try:
        fresh = as_array(embed(_without_caches(model), copy.deepcopy(batch))).astype(float)
    except Exception:  # A sound model need not allow a copy.
        return embed(model, batch)
    vectors = embed(model, batch)
    differs = np.linalg.norm(as_array(vectors) - fresh) > _TOLERANCE * np.linalg.norm(fresh)
    if differs and (names := _stale_names(model)):
        raise RuntimeError(
            f"{', '.join(names)} was cached beside other weights, and embed gives other vectors without it: "
            "clear it whenever the weights change"
        )
    return vectors
