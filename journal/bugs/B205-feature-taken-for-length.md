# B205: a feature that the sample lacked was fed the history's length

**Found by** a model testing the clients and connectors.

**How it showed**. `calendar_day` has the letters "len", so it got the number of views, and the feature that live requests sent
was ignored.

**Cause**. Inputs were mapped by parts of their names, or by their form alone.

**Fix**. A length needs a usual whole name, and a boolean mask a name that says so. An input is taken for the weights by its form
only if the sample has weights. Any other is a feature, and the sample must have it.

**Test**. `test_a_feature_that_the_sample_lacks_is_not_taken_for_the_history` and
`test_an_input_is_not_taken_for_weights_that_the_sample_lacks`, which failed before.

**Cost**. Inputs with other names need their flag.
