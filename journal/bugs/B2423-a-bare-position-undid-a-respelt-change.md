# B2423: a bare `--position` undid a change of an attribute that the export spells another way

**Found by** a model testing the operator's tools.

**How it showed.** `items set` rated a video 18 under `age_rating`, and an export with `ageRating` gave it to children.

**Cause.** The check looked for the exact name, and replicas do not.

**Fix.** It uses the replicas' `FindColumn`.

**Test.** `test_a_bare_position_is_believed_only_where_it_loses_nothing`, whose last case failed before.

**Cost.** None.
