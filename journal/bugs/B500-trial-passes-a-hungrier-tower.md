# B500: the trial passed a tower that needs more memory for its runs

**Found by** a model testing the core.

**How it showed.** The new tower had weights of the old one's size, and needed four times the memory for a long history. After the cutover every long history got
`RESOURCE_EXHAUSTED`. The fix of B405 had left this.

**Cause.** While both are loaded, neither has room for such a run. The staged one was then blamed only for larger weights.

**Fix.** Where neither has room for a request of a new form, the trial shortens its history by a quarter at a time, until one of them has. If that is only the serving one, it counts as a refusal.

**Test.** `test_a_hungrier_tower_is_held_though_neither_has_room_for_the_long_histories`, which failed before. It also publishes a tower of the same needs, which passes. The
tester's script now ends in the hold, and its control in a cutover.

**Cost.** Up to 30 more runs of each tower for such a form. A hungrier tower is held even if those requests would fit once the old one has gone, or never did. One that needs
only somewhat more may pass, and so may one whose need grows with a feature and not with the history.
