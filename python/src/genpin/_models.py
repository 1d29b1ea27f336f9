"""Reads the weights and the outputs of a model, without importing its framework."""

import copy
import sys
from collections.abc import Iterator, Mapping
from contextlib import AbstractContextManager, ExitStack, contextmanager, nullcontext
from functools import cache
from hashlib import sha256
from typing import Any

import numpy as np


def _is_torch(value: object, kind: str) -> bool:
    return "torch" in sys.modules and isinstance(value, getattr(sys.modules["torch"], kind))


def _members(model: Any) -> Iterator[Any]:
    """What lies at any depth in dictionaries, lists and tuples."""
    if isinstance(model, Mapping | list | tuple):
        for member in model.values() if isinstance(model, Mapping) else model:
            yield from _members(member)
    else:
        yield model


def _arrays(model: Any) -> Iterator[np.ndarray]:
    for member in _members(model):
        if hasattr(member, "state_dict"):
            yield from _arrays(member.state_dict())
        elif _is_torch(member, "Tensor"):
            dense = member.dequantize() if member.is_quantized else member.detach().to_dense()
            flat = dense.cpu().contiguous().as_strided([dense.numel()], [1])
            yield flat.view(sys.modules["torch"].uint8).numpy()  # since numpy has no bfloat16
        elif not (member is None or isinstance(member, str) or _is_torch(member, "dtype")):
            array = np.asarray(member)
            if array.dtype.hasobject:
                raise TypeError(
                    f"cannot read weights from a {type(member).__name__}: pass a PyTorch module, "
                    "or arrays in dictionaries and lists"
                )
            yield np.ascontiguousarray(array, array.dtype.newbyteorder("<")).reshape(-1).view(np.uint8)


def weights_of(model: Any) -> Iterator[np.ndarray]:
    """Its tensors that have an axis."""
    for member in _members(model):
        if hasattr(member, "state_dict"):
            yield from weights_of(member.state_dict())
        elif len(getattr(member, "shape", ())) == 0:
            continue
        elif _is_torch(member, "Tensor"):
            yield as_array(
                (member.dequantize() if member.is_quantized else member.detach().to_dense()).cpu().float()
            )
        else:
            yield np.asarray(member)


def shifted(model: Any, places: int) -> Any:
    """A copy in which the floats of each tensor have moved on by so many places, and so keep their range."""
    if isinstance(model, Mapping):
        other = copy.copy(model) if isinstance(model, dict) else {}
        other.update({name: shifted(member, places) for name, member in model.items()})
        return other
    if isinstance(model, list | tuple):
        return getattr(model, "_make", type(model))(shifted(member, places) for member in model)
    if hasattr(model, "state_dict") or _is_torch(model, "Tensor"):
        twin = copy.deepcopy(model)
        for weights in _members(twin.state_dict() if hasattr(twin, "state_dict") else twin):
            if _is_torch(weights, "Tensor") and weights.is_floating_point():
                weights.detach().copy_(weights.roll(places))
        return twin
    return np.roll(model, places) if np.asarray(model).dtype.kind == "f" else model


def tensor_digests(model: Any) -> set[str]:
    return {sha256(array.data).hexdigest() for array in _arrays(model)}


def checkpoint_id(model: Any) -> str:
    """The digest of the weights that `model` holds now.

    `model` is a PyTorch module, an array, or any dictionaries and lists of those. Only the values' bytes
    count, so names, devices and wrappers such as `DistributedDataParallel` do not, but a cast does.
    """
    digests = tensor_digests(model)
    if not digests:
        raise ValueError("the model has no weights: pass the loaded model, not its name or its path")
    return sha256("".join(sorted(digests)).encode()).hexdigest()


def check_unchanged(model: Any, checkpoint: str) -> None:
    if checkpoint_id(model) != checkpoint:
        raise RuntimeError("the weights changed during the export: load them first, and pause any training")


def _modules(model: Any) -> Iterator[Any]:
    if torch := sys.modules.get("torch"):
        yield from (member for member in _members(model) if isinstance(member, torch.nn.Module))


@contextmanager
def evaluating(model: Any) -> Iterator[None]:
    """Runs PyTorch modules without dropout and gradients, and leaves them as they were."""
    with ExitStack() as stack:
        if torch := sys.modules.get("torch"):
            stack.enter_context(torch.no_grad())
        for layer in (layer for module in _modules(model) for layer in module.modules()):
            stack.callback(setattr, layer, "training", layer.training)
            layer.training = False  # Exported modules refuse eval().
        yield


def only_weights_of(model: Any) -> AbstractContextManager[object]:
    """Within it, PyTorch fails on a parameter whose values `model` lacks. It may be entered many times."""
    if "torch" not in sys.modules:
        return nullcontext()
    torch = sys.modules["torch"]
    allowed = {id(weights): weights for module in _modules(model) for weights in module.parameters()}
    digests = cache(lambda: tensor_digests(model))

    def admit(weights: Any) -> None:
        if not tensor_digests(weights) <= digests():
            raise ValueError(
                f"embed uses weights of shape {list(weights.shape)} that are not in the model, so the seal "
                "would not cover them: use the model that embed is given, and pass one that has all it needs"
            )
        allowed[id(weights)] = weights

    class Guard(torch.overrides.TorchFunctionMode):  # type: ignore[name-defined, misc]
        def __torch_function__(self, function: Any, _: Any, args: Any = (), kwargs: Any = None) -> Any:
            for value in () if torch.compiler.is_compiling() else _members([args, kwargs]):
                if type(value) is torch.nn.Parameter and id(value) not in allowed:
                    admit(value)
            return function(*args, **kwargs or {})

    return Guard()


def as_array(values: Any) -> np.ndarray:
    if _is_torch(values, "Tensor"):
        values = values.detach().cpu()
        values = (values.float() if values.dtype == sys.modules["torch"].bfloat16 else values).numpy()
    return np.asarray(values)
