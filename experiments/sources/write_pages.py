"""Adds vectors to the pages of bench/sources.py, for page_lab. Usage: EXPORT PAGES.jsonl COUNT"""

import json
import sys
from itertools import islice
from pathlib import Path

import numpy as np

from harness.export import Export
from harness.record import Request
from harness.reference import Tower

export = Export(Path(sys.argv[1]))
tower, ids, vectors = Tower(export.tower), np.load(export.ids), np.load(export.vectors, mmap_mode="r")
with Path(sys.argv[2]).open() as lines:
    for page in map(json.loads, islice(lines, int(sys.argv[3]))):
        (liked,) = (source["like_item_ids"] for source in page["sources"] if "like_item_ids" in source)
        own = [tower.embed(Request.from_json(page)), *vectors[np.searchsorted(ids, liked)]]
        print(json.dumps(page | {"query_vectors": [{"values": vector.tolist()} for vector in own]}))
