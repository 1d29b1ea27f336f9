"""Changes to a directory store that no command makes."""

import hashlib
import json


def change_manifest(cluster, generation, change):
    """Gives a generation that has retired the manifest that `change` returns for its own."""
    store = cluster.directory / "store/default"
    (marker,) = store.glob(f"floors/{generation:010}-*")
    prefix, _, old = marker.name.rpartition("-")
    text = json.dumps(change(json.loads((store / "manifests" / old).read_text())))
    new = hashlib.sha256(text.encode()).hexdigest()
    (store / "reservations/changed").write_text(text)  # or else a clean-up may drop it
    (store / "manifests" / new).write_text(text)
    # Its entry in the inventory is the first with that manifest. The leader may be writing the next version.
    while new.encode() not in (stored := (newest := max(store.glob("inventory/0*"))).read_bytes()):
        message = stored.partition(b"\n")[2].replace(old.encode(), new.encode(), 1)
        assert new.encode() in message
        (store / "changed").write_bytes(hashlib.sha256(message).hexdigest().encode() + b"\n" + message)
        (store / "changed").replace(newest)
    marker.rename(marker.with_name(f"{prefix}-{new}"))
