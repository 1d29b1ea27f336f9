"""PyTorch's layers while the helpers run them. Threads may share a layer."""

import copy
import re
import threading
from collections import Counter, OrderedDict, defaultdict
from collections.abc import Callable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import islice
from types import SimpleNamespace
from typing import Any
from weakref import WeakKeyDictionary

import numpy as np

_MOST_COPIED, _MOST_ENTRIES = 1 << 20, 4096
_ASSIGNABLE = dict, list, defaultdict, OrderedDict  # A subclass may be frozen.
_INNER = "."  # No name of a layer's own starts so.
_MOST_LOOK_UPS = 64  # in one container
_LOOK_UP = re.compile(r"(Vocab(ulary)?|Tokeni[sz]er|Encoder|Indexer|Map(per|ping)?|Lookup|Scaler)$")


def is_look_up(value: Any) -> bool:
    return bool(_LOOK_UP.search(type(value).__name__)) and not hasattr(value, "state_dict")


class _EarlierLookup(SimpleNamespace):
    """The attributes that a look-up had. Its name makes it one too."""


def _look_ups(value: Any) -> dict[Any, Any]:
    """Those in a small container by their keys, or the value itself under None."""
    if isinstance(value, dict | list | tuple):
        if type(value) not in (*_ASSIGNABLE, tuple) or not 0 < len(value) <= _MOST_LOOK_UPS:
            return {}
        entries = list(value.items() if isinstance(value, dict) else enumerate(value))
    else:
        entries = [(None, value)]
    return {
        key: it
        for key, it in entries
        if hasattr(it, "__dict__") and is_look_up(it) and not isinstance(it, Mapping | list | tuple)
    }


def _inner_name(look_up: Any, name: str) -> str:
    return f"{_INNER}{id(look_up)}.{name}"


def _attributes(layer: Any) -> dict[str, Any]:
    """With its buffers, and the attributes of its look-ups."""
    own = dict(vars(layer))
    own |= dict(own.pop("_buffers", {}).items())
    look_ups = [it for value in own.values() for it in _look_ups(value).values()]
    return own | {_inner_name(it, name): value for it in look_ups for name, value in dict(vars(it)).items()}


def _with_earlier_look_ups(value: Any, attributes: dict[str, Any]) -> Any:
    for key, look_up in _look_ups(value).items():
        now = dict(vars(look_up))
        earlier = {name: attributes.get(_inner_name(look_up, name), it) for name, it in now.items()}
        if all(earlier[name] is it for name, it in now.items()):
            continue
        if look_up is value:
            return _EarlierLookup(**earlier)
        value = list(value) if isinstance(value, tuple) else copy.copy(value)
        value[key] = _EarlierLookup(**earlier)
    return value


def _version(value: Any) -> int | None:
    """PyTorch counts the changes of a tensor, unless it was made in inference mode."""
    return value._version if hasattr(type(value), "is_inference") and not value.is_inference() else None


def _copy(value: Any) -> Any:
    """Of what a layer could change in place, unless that is too dear to do for each batch."""
    if _version(value) is not None:
        return value.clone() if value.numel() <= _MOST_COPIED else None
    if isinstance(value, np.ndarray) and not value.dtype.hasobject:
        return value.copy() if value.size <= _MOST_COPIED else None
    return _copy_containers(value, _MOST_ENTRIES) if _is_small(value, _MOST_ENTRIES) else None


def _is_small(value: Any, most: int) -> bool:
    return isinstance(value, dict | list | set) and len(value) <= most


def _copy_containers(container: Any, most: int) -> Any:
    """Those within it share its room."""
    try:
        other = copy.copy(container)
    except Exception:  # A frozen subclass allows no copy, and needs none.
        return container
    each = most // (len(other) + 1)
    for key, member in list(other.items() if isinstance(other, dict) else enumerate(other)):
        if type(other) in _ASSIGNABLE and _is_small(member, each):
            other[key] = _copy_containers(member, each)
    return other


def _content(value: Any, most: int = _MOST_ENTRIES) -> object:
    if isinstance(value, np.ndarray):
        return value.tobytes()
    if isinstance(value, set):
        return frozenset(value)
    members = list(value.values() if isinstance(value, dict) else value)
    each = most // (len(members) + 1)
    return [_content(it, each) if _is_small(it, each) else id(it) for it in members]


def _start_of(table: Any, length: int) -> Any:
    """A defaultdict stays one, since its default decides which entries count."""
    if not isinstance(table, dict):
        return table[:length]
    entries = islice(list(table.items()), length)
    return defaultdict(table.default_factory, entries) if isinstance(table, defaultdict) else dict(entries)


class _Cache:
    """An attribute that its layer has changed while it ran. Once anyone else does, it is none any more."""

    def __init__(self, earlier: Any, left: Any, is_new: bool) -> None:
        self.is_new = is_new  # if the layer had no such attribute
        self.earlier, self._left, self._state = earlier, left, self._state_of(left)
        self._length = len(left) if isinstance(left, dict | list) else None

    @staticmethod
    def _state_of(value: Any) -> object:
        if (version := _version(value)) is not None:
            return version
        if _copy(value) is not None:
            return _content(value)
        return len(value) if isinstance(value, dict | list | set) else None

    def is_still(self, value: Any) -> bool:
        return value is self._left and self._state_of(value) == self._state

    def has_grown(self, value: Any) -> bool:
        return value is self._left and self._length is not None and len(value) > self._length


@dataclass
class _Use:
    """A layer as its first user found it."""

    attributes: dict[str, Any]
    lengths: dict[str, int]  # of the lists and dictionaries among them
    versions: dict[str, int | None]
    copies: dict[str, Any]
    users: int = 0

    @classmethod
    def of(cls, layer: Any) -> "_Use":
        own = _attributes(layer)
        return cls(
            own | {"training": layer.training},
            {name: len(it) for name, it in own.items() if isinstance(it, dict | list)},
            {name: _version(it) for name, it in own.items()},
            {name: _copy(it) for name, it in own.items()},
        )

    def _was_overwritten(self, name: str, value: Any) -> bool:
        if self.versions.get(name) is not None:
            return _version(value) != self.versions[name]
        return self.copies.get(name) is not None and _content(value) != _content(self.copies[name])

    def changed(self, layer: Any) -> dict[str, Any]:
        """The earlier value of each attribute that has been set, has been overwritten or has grown."""
        earlier = {}
        for name, value in _attributes(layer).items():
            if name not in self.attributes or value is not self.attributes[name]:
                earlier[name] = self.attributes.get(name)
            elif self._was_overwritten(name, value):
                earlier[name] = self.copies[name]
            elif name in self.lengths and len(value) > (length := self.lengths[name]):
                earlier[name] = _start_of(value, length)
        return earlier


_lock = threading.Lock()
_uses: dict[Any, _Use] = {}
_caches = WeakKeyDictionary[Any, dict[str, _Cache]]()
_expired = WeakKeyDictionary[Any, dict[str, _Cache]]()
_weights = WeakKeyDictionary[Any, set[str]]()  # the digests of those beside which a layer made its caches


def _before_caching(layer: Any) -> dict[str, Any]:
    caches = _caches.get(layer, {})
    if layer not in _uses:
        own = _attributes(layer)
        caches = _caches[layer] = {name: it for name, it in caches.items() if it.is_still(own.get(name))}
    return {name: cache.earlier for name, cache in caches.items()}


@contextmanager
def running(layers: list[Any]) -> Iterator[None]:
    """Turns training off until a layer's last user is done, and notes what the layers cache meanwhile."""
    with _lock:
        for layer in layers:
            if layer not in _uses:
                _before_caching(layer)  # which forgets what others have changed
                _uses[layer] = _Use.of(layer)
            _uses[layer].users += 1
            layer.training = False  # Exported modules refuse eval().
    try:
        yield
    finally:
        with _lock:
            for layer in layers:
                _uses[layer].users -= 1
                if _uses[layer].users == 0:
                    layer.training = _uses[layer].attributes["training"]
                    earlier, own = _uses[layer].changed(layer) | _before_caching(layer), _attributes(layer)
                    new = own.keys() - _uses[layer].attributes.keys()
                    new |= {name for name, it in _caches[layer].items() if it.is_new}
                    _caches[layer] = {
                        name: _Cache(it, own.get(name), name in new) for name, it in earlier.items()
                    }
                    del _uses[layer]


def _detached(name: str, value: Any, use: _Use | None) -> Any:
    """A table as it was before its layer began to run, and out of its reach. The caller holds the lock."""
    if type(value) not in (*_ASSIGNABLE, Counter, set):
        return value
    if use and value is use.attributes.get(name):
        if use.copies[name] is not None:
            return use.copies[name]
        if name in use.lengths:
            return _start_of(value, use.lengths[name])
    return _copy(value) or copy.copy(value)


def attributes_as_loaded(layer: Any, detached: bool = False) -> dict[str, Any]:
    """With its buffers, but without what it has cached, which must not make it another model.

    If `detached`, its tables are copies, which can be read while other threads run the layer.
    """
    with _lock:
        use = _uses.get(layer)
        own = use.attributes | use.changed(layer) if use else _attributes(layer)
        own |= _before_caching(layer)
        if detached:
            own = {name: _detached(name, it, use) for name, it in own.items()}
    return {name: _with_earlier_look_ups(it, own) for name, it in own.items() if not name.startswith(_INNER)}


def _still_expired(layer: Any) -> dict[str, _Cache]:
    """Forgets those that have been renewed. The caller holds the lock."""
    if expired := _expired.get(layer, {}):
        own = _attributes(layer)
        expired = _expired[layer] = {
            name: it
            for name, it in expired.items()
            if it.is_still(own.get(name)) or it.has_grown(own.get(name))
        }
    return expired


def expire_caches(layer: Any, weights: set[str], may_be_stale: Callable[[Any], bool]) -> bool:
    """What it cached beside other `weights` counts from now on. Returns whether there was any."""
    with _lock:
        known = _weights.get(layer, weights)
        if weights <= known or known <= weights:  # One model may be a part of the other.
            _weights[layer] = max(weights, known, key=len)
            return False
        caches, own = _caches.get(layer, {}), _attributes(layer)
        _weights[layer] = weights
        _caches[layer] = {name: it for name, it in caches.items() if not may_be_stale(own.get(name))}
        expired = {name: it for name, it in caches.items() if name not in _caches[layer]}
        _expired[layer] = expired | _still_expired(layer)  # The first knows the value before any entry.
        return bool(expired)


def stale_caches(layer: Any) -> list[str]:
    """The names of its own caches that have expired, and have since only grown, if anything."""
    with _lock:
        return [name for name in _still_expired(layer) if not name.startswith(_INNER)]


def undo_caching(layer: Any, twin: Any) -> None:
    """Takes from a copy of the layer all that the layer has cached."""
    with _lock:
        caches = _caches.get(layer, {}) | _expired.get(layer, {})
    for name, cache in caches.items():
        if name.startswith(_INNER):
            continue
        if cache.is_new:
            delattr(twin, name)
        else:
            setattr(twin, name, copy.deepcopy(cache.earlier))
