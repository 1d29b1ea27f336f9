# B360: a new model was held as an earlier one

**Found by** a test of recurrent towers, which waited for ever on the hold `older`.

**How it showed**. A tower that had gained a layer, with the same item vectors, was held as `older` or `rolled-back`. So was the repair of an
export whose fault lay in its graph, its table of ids or its padding.

**Cause**. A model was known by its trained tensors alone. And the loose test that tells a late tower from a new one, which half of the known
answers pass, also named the run for the holds. Half of those answers are for features of 0.

**Fix**. The model's digest also covers the operators, their wiring, all constants and the way in which the tower is fed, but no names. A pair
with another digest is an earlier run's only if the stored tower has as many inputs, and gives every sample user and a new user the same vector.
Of several such runs, one that has served is named. Before, a second copy of a rolled-back model could be named after the first, which had only
been held, and pass.

**Test**. `test_a_repair_of_the_graph_is_a_new_model_and_another_export_of_it_is_not`, which failed before, and `GraphDigest.*`.

**Cost**. `publish` reads the tower's files once more, and holds them twice for that moment. A checkpoint that is exported with another graph,
under another name, is known only while the store has the earlier tower.
