"""The indexes and settings that a sweep tries."""

from peers.indexes import Design, Effort

DESIGNS = [
    Design("scann", "4000,ah2", 1),
    Design("faiss", "IVF4096,PQ64x4fs,RFlat", 1),
    Design("scann", "64,ah2", 64),
    Design("faiss", "IVF256,PQ64x4fsr,RFlat", 64),
    Design("scann", "4000,ah2,soar", 1),
    Design("faiss", "IVF4096,PQ64x4fsr,RFlat", 1),
    Design("scann", "256,ah2,soar", 64),
    Design("faiss", "IVF64,PQ64x4fs,RFlat", 64),
    Design("scann", "256,ah2", 64),
    Design("faiss", "IVF256,PQ64x4fs,RFlat", 64),
    Design("faiss", "IVF1024,PQ64x4fs,RFlat", 1),
    Design("faiss", "IVF4096,PQ32x4fs,RFlat", 1),
    Design("faiss", "IVF4096,RaBitQfs,RFlat", 1),
    Design("faiss", "PQ64x4fs,RFlat", 64),
    Design("scann", "4000,ah4,soar", 1),
    Design("scann", "4000,int8", 1),
    Design("scann", "16000,ah2,soar", 1),
    Design("faiss", "IVF16384,PQ64x4fs,RFlat", 1),
    Design("faiss", "HNSW32", 64),
]
BATCHES = [250, 10_000]  # tried at each design's best settings, besides the usual 1,000


def starting_efforts(design: Design, target: str) -> list[Effort]:
    if design.shards == 1:
        return [Effort(8, 200, rescored) for rescored in (300, 450, 700, 1200, 2400)]
    # A shard holds 3.1 of the best 200 on average, so few hits from each will do.
    hits = 10 if target == "floor" else 7
    if design.recipe.startswith("HNSW"):
        return [Effort(hits, hits, hits)]
    return [Effort(2, hits, rescored) for rescored in (hits, 14, 20, 32)]
