"""Reads the weights and the outputs of a model, without importing its framework."""

import copy
import dis
import math
import re
import sys
from collections import defaultdict
from collections.abc import Iterable, Iterator, Mapping
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import cache
from hashlib import sha256
from itertools import islice
from typing import Any, NamedTuple

import numpy as np

from genpin._layers import attributes_as_loaded, expire_caches, is_look_up, running

_SCALARS = (str, bytes, int, float, np.generic, type(None))
_FITTED = "classes_", "categories_", "vocabulary_"
# What a module notes of its training, or is told of its job, differs between sound jobs.
_OF_A_JOB = re.compile(
    r"loss|metric|histor|curve|stats|device|dtype|config|hparam|setting|option|optim|schedul|epoch|cache|seen|warn"
    r"|(?<![a-z])(lr|log|logged|acc|accurac\w+|auc|recall|ndcg|score|result|best|last|step|train|training|val"
    r"|valid|validation|eval|test|grad|time|timing|latenc\w+|cfg|conf|arg|kwarg|param|path|dir|file|meta"
    r"|metadata|info|run)s?(?![a-z])",
    re.IGNORECASE,
)
_MOST_SETTINGS = 16
_GLANCED = 32
_SHORTEST_VECTOR = 8
_SAMPLED = 4096  # values of a tensor, or members of a list


def _is_torch(value: object, kind: str) -> bool:
    return "torch" in sys.modules and isinstance(value, getattr(sys.modules["torch"], kind))


def _members(model: Any, most: int | None = None) -> Iterator[Any]:
    """What lies at any depth in dictionaries, lists and tuples, or in the first `most` places of each."""
    if isinstance(model, Mapping | list | tuple):
        for member in islice(model.values() if isinstance(model, Mapping) else model, most):
            yield from _members(member, most)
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


class Part(NamedTuple):
    """A tensor of a model, or a table of its strings and numbers, such as a vocabulary."""

    name: str
    value: Any
    saved: bool  # unless a module keeps it outside its state_dict
    text: str = ""  # all of a table

    @property
    def size(self) -> int:
        return -1 if self.text else math.prod(np.shape(self.value))


def _entries(container: Any) -> Iterable[tuple[Any, Any]]:
    return container.items() if isinstance(container, Mapping) else enumerate(container)


def _is_table(value: Any) -> bool:
    return all(isinstance(member, _SCALARS) for member in _members(value))


def _without_defaults(table: Mapping[Any, Any]) -> Mapping[Any, Any]:
    """A look-up adds to a defaultdict, and yet changes nothing if the default is always the same."""
    factory = table.default_factory if isinstance(table, defaultdict) else None
    if factory is None:
        return table
    code = getattr(factory, "__code__", None)
    if isinstance(factory, type) or (code and not any("CALL" in it.opname for it in dis.Bytecode(code))):
        default = factory()
        return {key: value for key, value in table.items() if value != default}
    return table


def _text(table: Any) -> str:
    if isinstance(table, Mapping):
        table = _without_defaults(table)
        entries = [f"{_text(key)}:{_text(value)}" for key, value in table.items()]
        # Keys without values, as from dict.fromkeys, mean something only by their order.
        has_values = any(value is not None for value in table.values())
        return "{" + ",".join(sorted(entries) if has_values else entries) + "}"
    if isinstance(table, set | frozenset):
        return "{" + ",".join(sorted(map(_text, table))) + "}"
    if isinstance(table, list | tuple):
        return "[" + ",".join(map(_text, table)) + "]"
    return ascii(table.item() if isinstance(table, np.generic) else table)


def _is_vocabulary(value: Any) -> bool:
    if not isinstance(value, Mapping | list | tuple) or not value:
        return False
    # Strings by name are settings, such as a device.
    by_name = isinstance(value, Mapping) and isinstance(next(iter(value)), str)
    kinds = (int, np.integer) if by_name else (int, np.integer, str)
    return all(isinstance(member, kinds) and not isinstance(member, bool) for member in _members(value))


def _is_other_table(name: str, value: Any) -> bool:
    """A set, or a table of numbers or of strings. Only their names tell those from losses and settings."""
    if not isinstance(value, Mapping | list | tuple | set | frozenset) or not value or _OF_A_JOB.search(name):
        return False
    has_few_keys = isinstance(value, Mapping) and len(value) <= _MOST_SETTINGS
    if has_few_keys and 2 * sum(bool(_OF_A_JOB.search(str(key))) for key in value) >= len(value):
        return False
    members = [
        it for each in _members(value) for it in (each if isinstance(each, set | frozenset) else [each])
    ]
    return bool(members) and any(
        all(isinstance(it, kinds) and not isinstance(it, bool) for it in members)
        for kinds in (str, (int, float, np.number))
    )


def _plain(value: Any) -> Any:
    """With what lies behind each sparse tensor, pandas Index or Series, encoder, and other look-up."""
    if isinstance(value, Mapping | list | tuple):
        if _is_table(value):
            return value
        members = {key: _plain(member) for key, member in _entries(value)}
        return members if isinstance(value, Mapping) else list(members.values())
    if _is_torch(value, "Tensor") and "sparse" in str(value.layout):
        entries = value.to_sparse_coo().coalesce()
        return [entries.indices(), entries.values()]
    pandas = sys.modules.get("pandas")
    if pandas and isinstance(value, pandas.Index | pandas.Series):
        return [np.asarray(value), *map(np.asarray, getattr(value, "axes", ()))]
    own = getattr(value, "__dict__", {})
    if fitted := [it for name, it in own.items() if name in _FITTED]:
        return fitted
    if is_look_up(value):
        tables = {name: it for name, it in own.items() if not _OF_A_JOB.search(name)}
        return {name: it for name, it in tables.items() if _is_vocabulary(it) or _is_constant(it)} or value
    return value


def _counts(name: str, value: Any) -> bool:
    """Whether it is a vocabulary or constants, or holds only those."""
    if _is_vocabulary(value) or all(map(_is_constant, _members(value))):
        return True
    if not isinstance(value, Mapping | list | tuple) or _OF_A_JOB.search(name):
        return False
    return all(_counts(name, it) for _, it in _entries(value))


def _is_constant(value: Any) -> bool:
    """And can be read."""
    if _is_torch(value, "Tensor"):
        torch = sys.modules["torch"]
        is_plain = value.layout == torch.strided and not value.is_meta and not value.is_nested
        return is_plain and value.grad_fn is None and not isinstance(value, torch.nn.Parameter)
    return isinstance(value, np.ndarray) and (not value.dtype.hasobject or _is_table(value.tolist()))


def _unsaved(module: Any) -> Iterator[tuple[str, Any]]:
    """The buffers, tensors and vocabularies that a PyTorch module leaves out of its state_dict."""
    nn = sys.modules["torch"].nn
    of_any_module = vars(nn.Module())
    for path, layer in module.named_modules():
        # What PyTorch's own layers and wrappers keep follows from their parameters, or tells of devices.
        is_bare = type(layer) in (nn.Module, nn.ModuleDict, nn.ModuleList, nn.Sequential)
        is_users = is_bare or not type(layer).__module__.startswith("torch.")
        for name, kept in attributes_as_loaded(layer, detached=True).items():
            value = kept if name in ("_modules", "_parameters") else _plain(kept)
            if name in layer._buffers:
                counts = name in layer._non_persistent_buffers_set
            else:
                counts = is_users and _counts(name, value)
            if counts:
                yield f"{path}.{name}".lstrip("."), value
            elif is_users and name not in of_any_module and _is_other_table(name, value):
                yield f"{path}.{name}".lstrip("."), _text(value)


def parts_of(model: Any, name: str = "", saved: bool = True) -> Iterator[Part]:
    if isinstance(model, str):
        yield Part(name, model, saved, _text(model))
    elif isinstance(model, Mapping | list | tuple):
        if len(model) > 1 and _is_table(model):
            yield Part(name, model, saved, _text(model))
            return
        # A key that is no name is data, such as an id.
        if isinstance(model, Mapping) and (keys := [_text(key) for key in model if not isinstance(key, str)]):
            yield Part(name, None, saved, _text(sorted(keys)))
        for key, member in _entries(model):
            yield from parts_of(member, f"{name}.{key}", saved)
    elif hasattr(model, "state_dict"):
        yield from parts_of(model.state_dict(), name, saved)
        for module in _modules(model):
            for key, value in _unsaved(module):
                yield from parts_of(value, f"{name}.{key}", saved=False)
    elif not saved and isinstance(model, np.ndarray) and model.dtype.hasobject:
        yield from parts_of(model.tolist(), name, saved)
    elif model is not None and not _is_torch(model, "dtype"):
        yield Part(name, model, saved)
        if hasattr(model, "iloc"):  # pandas, whose labels say whose each row is
            yield Part(name, None, saved, _text([axis.tolist() for axis in model.axes]))


def sample_of(model: Any) -> list[object]:
    """A few values from all over each tensor, and the number of changes that PyTorch has counted."""
    sample: list[object] = []
    for member in _members(model, _SAMPLED):
        if hasattr(member, "state_dict"):
            sample += sample_of(member.state_dict())
        elif _is_torch(member, "Tensor"):
            sample.append(0 if member.is_inference() else member._version)
            if member.layout == sys.modules["torch"].strided and not member.is_quantized:
                sample.append(tensor_digests(member[_spread(member.shape)]))
        elif isinstance(member, np.ndarray):
            sample.append(np.asarray(member[_spread(member.shape)]).tobytes())
        else:
            sample.append(ascii(member) if isinstance(member, _SCALARS) else id(member))
    return sample


def tensors_kept_by(model: Any) -> list[Any]:
    """The buffers of its modules, and their attributes that are tensors."""
    return [
        value
        for layer in layers_of(model)
        for value in attributes_as_loaded(layer).values()
        if isinstance(value, np.ndarray) or _is_constant(value)
    ]


def glance_at_tables(model: Any) -> list[object]:
    """Which containers and objects its modules keep, and what is at the start of each."""
    kept = (value for layer in layers_of(model) for value in attributes_as_loaded(layer).values())
    return [_glance(value, 2) for value in kept if not isinstance(value, _SCALARS)]


def _glance(value: Any, depth: int) -> object:
    if isinstance(value, np.ndarray) or _is_constant(value):
        return sample_of(value)
    if depth and isinstance(value, dict | list | tuple | set):
        # A look-up lengthens a defaultdict.
        length = None if isinstance(value, defaultdict) else len(value)
        first = list(islice(_entries(value), _GLANCED))
        return id(value), length, [(key, _glance(member, depth - 1)) for key, member in first]
    own = getattr(value, "__dict__", {})
    if depth and (is_look_up(value) or any(name in own for name in _FITTED)):
        return {name: _glance(member, depth - 1) for name, member in list(own.items())}
    return id(value)


def _holds_vectors(value: Any) -> bool:
    """As a data frame, or as lists by place or by id. Short lists, and lists by name, are mostly notes."""
    if not isinstance(value, Mapping | list | tuple):
        return "pandas" in sys.modules and isinstance(value, sys.modules["pandas"].DataFrame)
    return any(
        isinstance(row, list | tuple)
        and len(row) >= _SHORTEST_VECTOR
        and isinstance(row[0], float | np.floating)
        for key, row in islice(_entries(value), _GLANCED)
        if not isinstance(key, str)
    )


def expire_caches_of(model: Any, weights: set[str]) -> bool:
    """A cached tensor may follow from earlier weights. Returns whether its modules had any."""

    def has_tensor(value: Any) -> bool:
        return any(map(_is_constant, _members(value, _GLANCED))) or _holds_vectors(value)

    return sum(expire_caches(layer, weights, has_tensor) for layer in layers_of(model)) > 0


def _spread(shape: tuple[int, ...]) -> tuple[slice, ...]:
    return tuple(slice(None, None, 1 + int(side / _SAMPLED ** (1 / len(shape)))) for side in shape)


def _modules(model: Any) -> Iterator[Any]:
    if torch := sys.modules.get("torch"):
        yield from (member for member in _members(model) if isinstance(member, torch.nn.Module))


def layers_of(model: Any) -> list[Any]:
    return [layer for module in _modules(model) for layer in module.modules()]


@contextmanager
def evaluating(model: Any) -> Iterator[None]:
    """Runs PyTorch modules without dropout and gradients, and leaves them as they were."""
    torch = sys.modules.get("torch")
    with torch.no_grad() if torch else nullcontext(), running(layers_of(model)):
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
            if function is torch.Tensor.__deepcopy__ and not args[0].is_leaf:  # which PyTorch would refuse
                return args[0].detach().clone()
            # A copy's memo has all that has been copied so far.
            given = args[:1] if function is torch.Tensor.__deepcopy__ else [args, kwargs]
            for value in () if torch.compiler.is_compiling() else _members(given):
                if type(value) is torch.nn.Parameter and id(value) not in allowed:
                    admit(value)
            return function(*args, **kwargs or {})

    return Guard()


def as_array(values: Any) -> np.ndarray:
    if isinstance(values, np.ma.MaskedArray) and values.mask.any():
        raise ValueError("some ids or values are masked: drop their rows")
    if _is_torch(values, "Tensor"):
        values = values.detach().cpu()
        values = (values.float() if values.dtype == sys.modules["torch"].bfloat16 else values).numpy()
    return np.asarray(values)
