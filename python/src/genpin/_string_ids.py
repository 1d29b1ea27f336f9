"""Turns ids that are strings into the 64-bit integers that genpin takes."""

from collections.abc import Iterable
from hashlib import sha256


def hash_id(name: str) -> int:
    """The first eight bytes of the SHA-256 of the string's UTF-8, as a signed little-endian integer."""
    return int.from_bytes(sha256(str.encode(name)).digest()[:8], "little", signed=True)


def hash_catalog(names: Iterable[str]) -> dict[int, str]:
    """Each string by its id, in their order. Refuses two with one id, which would serve one for the other."""
    if isinstance(names, str) or getattr(names, "ndim", 1) != 1:  # A table yields its headings.
        raise TypeError("names is one string, or a table: pass a list of all of the catalog's")
    catalog: dict[int, str] = {}
    for name in names:
        if (item_id := hash_id(name)) in catalog:
            raise ValueError(
                f"{catalog[item_id]!r} and {name!r} both have the id {item_id}: drop or rename one"
            )
        catalog[item_id] = name
    return catalog
