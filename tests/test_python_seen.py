"""The client's Bloom filter, and the checker's reading of one, against what Parquet itself writes."""

import io

import numpy as np
import pyarrow as pa
import pytest
from pyarrow import parquet

from genpin import SeenFilter
from harness import bloom

IDS = np.concatenate(
    [[0, -1, 2**63 - 1, -(2**63)], np.random.default_rng(0).integers(-(2**63), 2**63, 19_996)]
)


def parquets_own(ids, size):
    """The bitset is the last thing before the footer."""
    file = io.BytesIO()
    parquet.write_table(
        pa.table({"id": ids}), file, bloom_filter_options={"id": {"ndv": len(ids), "fpp": 0.01}}
    )
    data = file.getvalue()
    return data[: -8 - int.from_bytes(data[-8:-4], "little")][-size:]


@pytest.mark.parametrize(
    "form", [np.asarray, np.ndarray.tolist, lambda ids: set(ids.view(np.uint64).tolist())]
)
def test_the_bits_are_those_that_parquet_sets(form):
    seen = SeenFilter.from_bytes(bytes(32_768))
    seen.update(form(IDS[1:]))
    seen.add(0)
    assert bytes(seen) == parquets_own(IDS, 32_768)
    assert bloom.may_hold(bytes(seen), IDS).all()


@pytest.mark.parametrize("error", [0.1, 0.01, 0.001])
def test_a_full_filter_has_the_stated_error(error):
    seen, others = SeenFilter.of(IDS, error), np.arange(1, 500_000)
    held = bloom.may_hold(bytes(seen), others)
    assert held.mean() == pytest.approx(error, rel=0.15)
    assert [item in seen for item in others[:1000]] == held[:1000].tolist()


def test_an_empty_filter_holds_nothing():
    assert bytes(SeenFilter.of([])) == bytes(32)


@pytest.mark.parametrize(
    ("make", "message"),
    [
        (lambda: SeenFilter(200_000), r"holds 99,\d+ ids"),
        (lambda: SeenFilter(10, error=0), "between 0 and 1"),
        (lambda: SeenFilter.from_bytes(bytes(33)), "multiple of 32"),
        (lambda: SeenFilter.of(IDS.astype(float)), "64-bit integers"),
        (lambda: SeenFilter.of(IDS.tobytes()[:800]), "64-bit integers"),
    ],
)
def test_bad_input_is_refused(make, message):
    with pytest.raises(ValueError, match=message):
        make()
