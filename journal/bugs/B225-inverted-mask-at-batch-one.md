# B225: an inverted mask went live if the tower's batch was fixed at 1

**Found by** a model testing the clients and connectors.

**How it showed**. Every view was masked, and vectors were off by 43%.

**Cause**. Probes of a tower that gateways never pad were not padded either, so both senses of the mask looked sound.

**Fix**. They are padded for any free length. If the other sense moves the vector clearly less, `publish` names its flag. Padding
alone still refuses only a tower that can be batched.

**Test**. `test_an_inverted_mask_is_seen_at_a_batch_of_1`, which failed before.

**Cost**. None.
