# B2450: a stalled machine made `publish` refuse a sound tower

**Found by** CI.

**How it showed.** `test_a_gateway_runs_users_together_only_if_asked` failed with "other requests took the time that the tower needs for this one", at the start of a run on a new virtual machine.

**Cause.** `publish` embedded its sample under a gateway's rules. One run that is charged over 200 ms cuts the others' time, and any refusal ended the command. A run of 8 MiB was charged that much; that the host stalled it is inferred. The check of batches ignored such refusals, and so could blame the tower for mixing users.

**Fix.** `Tower::EmbedAll` tries a failed request three more times on its own, under the same limit. Both places use it.

**Test.** `AStalledMachineFailsNoSample` sends the runner the timer's signal. It failed four times of five without the further tries, and passed 20 of 20 with them.

**Cost.** A tower that is too slow is refused up to three runs later.
