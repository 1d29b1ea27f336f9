# B118: a tower with a Loop was refused for memory that it did not use

**Found by** a model testing the request path.

**How it showed.** A tower that holds under 2 MiB was told that it needs over 272 MiB for 1,700 views.

**Cause.** With over 256 tensors alive the arena searched no gap, so what each turn freed was lost under the tensor that it kept.

**Fix.** The arena keeps its blocks by place and its gaps by size, and takes the smallest gap that fits.

**Test.** `Arena.ReusesGapsAmongManyBlocks`, which failed before.

**Cost.** Two look-ups in small B-trees for each tensor, in place of a walk through a vector.
