# B2322: one try without its required filter ended a sound canary

**Found by** a model reading the fix of B2077.

**How it showed.** A canary was published with a new `--require-filter`. A `genpin query --min-generation` without that filter, as the manual shows it, made the canary retreat.

**Cause.** Since B2077, any request that the canary refuses and the serving generation takes counted against it.

**Fix.** A request without a routing key reaches the canary only by asking for it, so it has to meet the canary's terms for filters. If it does not, it is refused and not counted. A failure of the tower counts whoever asks, as does any refusal of a user's request.

**Test.** `test_a_keyless_request_without_a_canarys_required_filter_does_not_end_it`, which fails without the fix.

**Cost.** None that we know of.
