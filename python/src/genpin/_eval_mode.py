"""Runs PyTorch modules as they serve."""

import sys
from collections.abc import Iterator, Mapping
from contextlib import contextmanager, nullcontext, suppress
from typing import Any

from genpin._arrays import is_torch


def _modules_among(value: Any) -> Iterator[Any]:
    if is_torch(value, "nn.Module"):
        yield value
    elif "torch" in sys.modules and isinstance(value, Mapping | list | tuple):
        for member in value.values() if isinstance(value, Mapping) else value:
            yield from _modules_among(member)


def modules_in(model: Any) -> Iterator[Any]:
    """The model itself, or the modules among its members or attributes."""
    return _modules_among(
        model if is_torch(model, "nn.Module") else [model, getattr(model, "__dict__", None)]
    )


def no_gradients() -> Any:
    return sys.modules["torch"].no_grad() if "torch" in sys.modules else nullcontext()


def switch(model: Any, training: bool) -> None:
    """Through each module's own method, which may build a table or merge an adapter."""
    for module in modules_in(model):
        with no_gradients(), suppress(NotImplementedError):  # An exported module has only one mode.
            module.train() if training else module.eval()


@contextmanager
def evaluating(model: Any) -> Iterator[None]:
    """Afterwards each layer has its earlier mode, so that training can go on."""
    modes = [(layer, layer.training) for module in modules_in(model) for layer in module.modules()]
    in_training = [module for module in modules_in(model) if module.training]
    try:
        switch(model, training=False)
        with no_gradients():
            yield
    finally:
        switch(in_training, training=True)
        for layer, was_training in modes:  # Each comes before its own layers.
            if layer.training != was_training:
                switch(layer, was_training)
