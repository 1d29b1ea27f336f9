# B2258: additions can outgrow the generation from before a refresh

**Found by** a model testing the fixes of memory.

**How it showed.** A replica of 400 MiB took 108,000 additions, a refresh that dropped them, and 108,000 more. The rollback then waited for memory, and said so.

**Cause.** A generation has every addition to its run since its own position. The leader prices only the loaded generation of a run, or else its newest.

**Fix.** The leader prices every kept generation, and refuses a write after which a rollback target would not fit beside the serving ones. That covers changes of attributes too, which grow the targets of every run.
The refusal names the generation, and `genpin forget` then makes room.

The log's size would not do as the price, since pipelines set the same values and add the same ids again and again. So the leader reads the log, 64 MiB at a time, and keeps a sample of 50,000 last writes for each stream.
A target that passes the whole limit already stops no write. Otherwise an upgrade, or a larger export, would stop uploads for a rollback that no refusal can help.

**Tests.** Both forms of `test_the_generation_before_a_refresh_keeps_its_room_until_it_is_forgotten` failed before the fix. `test_full_replicas.py` fills small replicas with random writes, and then restarts, wipes, rolls out and rolls back,
while it kills any process that passes its limit. `item_room_test.cc` and `stream_prices_test.cc` have the arithmetic.

**Cost.** On full replicas a refresh makes only part of its room until the earlier generations are forgotten or cleaned up. After an election or a rollout, the first writes wait while the leader reads the log.
