"""The indexes and settings that a sweep tries."""

from peers.indexes import Design, Effort

DESIGNS = [
    Design("scann", "4000,ah2,soar", 1),
    Design("scann", "4000,ah2", 1),
    Design("faiss", "IVF4096,PQ64x4fsr,RFlat", 1),
    Design("faiss", "IVF4096,PQ64x4fs,RFlat", 1),
    Design("scann", "256,ah2", 64),
    Design("faiss", "IVF256,PQ64x4fsr,RFlat", 64),
    Design("faiss", "PQ64x4fs,RFlat", 64),
    Design("scann", "256,ah2,soar", 64),
    Design("scann", "64,ah2", 64),
    Design("faiss", "IVF64,PQ64x4fs,RFlat", 64),
    Design("scann", "4000,ah2,soar,bf16", 1),
    Design("faiss", "IVF1024,PQ64x4fsr,RFlat", 1),
    Design("faiss", "IVF4096,RaBitQfs,RFlat", 1),
    Design("scann", "4000,ah1,soar", 1),
    Design("scann", "4000,int8", 1),
    Design("faiss", "IVF256,PQ64x4fs,RFlat", 64),
    Design("faiss", "HNSW32", 64),
]


# The sweep's best.
UNSHARDED_FINALISTS = [
    Design("faiss", "IVF4096,PQ64x4fsr,RFlat", 1),
    Design("scann", "4000,ah2,soar,bf16", 1),
    Design("faiss", "IVF1024,PQ64x4fsr,RFlat", 1),
    Design("scann", "4000,ah2", 1),
]


def starting_efforts(design: Design, target: str) -> list[Effort]:
    """By rising depth of re-scoring."""
    if design.shards == 1:
        depths = (600, 1200, 2400, 4800, 9600) if target == "floor" else (300, 450, 700, 1200, 2400)
        return [Effort(1, 200, rescored) for rescored in depths]
    # A shard holds 3.1 of the best 200 on average, so few hits from each will do.
    hits = 12 if target == "floor" else 8
    if design.recipe.startswith("HNSW"):
        return [Effort(hits, hits, hits)]
    depths = (24, 40, 64, 100, 160) if target == "floor" else (10, 16, 24, 40, 64)
    return [Effort(1, hits, rescored) for rescored in depths]
