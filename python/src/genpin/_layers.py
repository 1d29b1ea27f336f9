"""PyTorch's layers while the helpers run them. Threads may share a layer."""

import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from itertools import islice
from typing import Any
from weakref import WeakKeyDictionary


def _attributes(layer: Any) -> dict[str, Any]:
    own = dict(vars(layer))
    buffers = own.pop("_buffers", {})
    return own | dict(buffers.items())


@dataclass
class _Use:
    """A layer as its first user found it."""

    attributes: dict[str, Any]
    lengths: dict[str, int]  # of the lists and dictionaries among them
    users: int = 0

    @classmethod
    def of(cls, layer: Any) -> "_Use":
        own = _attributes(layer)
        return cls(
            own | {"training": layer.training},
            {name: len(it) for name, it in own.items() if isinstance(it, dict | list)},
        )

    def changed(self, layer: Any) -> dict[str, Any]:
        """The earlier value of each attribute that has been set or has grown."""
        earlier = {}
        for name, value in _attributes(layer).items():
            if name not in self.attributes or value is not self.attributes[name]:
                earlier[name] = self.attributes.get(name)
            elif name in self.lengths and len(value) > (length := self.lengths[name]):
                earlier[name] = (
                    dict(islice(list(value.items()), length)) if isinstance(value, dict) else value[:length]
                )
        return earlier


_lock = threading.Lock()
_uses: dict[Any, _Use] = {}
_before_caching = WeakKeyDictionary[Any, dict[str, Any]]()


@contextmanager
def running(layers: list[Any]) -> Iterator[None]:
    """Turns training off until a layer's last user is done, and notes what the layers cache meanwhile."""
    with _lock:
        for layer in layers:
            _uses.setdefault(layer, _Use.of(layer)).users += 1
            layer.training = False  # Exported modules refuse eval().
    try:
        yield
    finally:
        with _lock:
            for layer in layers:
                _uses[layer].users -= 1
                if _uses[layer].users == 0:
                    use = _uses.pop(layer)
                    layer.training = use.attributes["training"]
                    _before_caching[layer] = use.changed(layer) | _before_caching.get(layer, {})


def attributes_as_loaded(layer: Any) -> dict[str, Any]:
    """With its buffers, but without what it has cached, which must not make it another model."""
    with _lock:
        use = _uses.get(layer) or _Use.of(layer)
        return use.attributes | use.changed(layer) | _before_caching.get(layer, {})
