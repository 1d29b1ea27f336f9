# B340: accepting one role's cost hid what the other added to the machines

**Found by** a model reading the holds.

**How it showed.** On shared machines, a generation was held for `replica-cost`, which was accepted. The trial then showed a tower 30 times as dear, and nothing held it.

**Cause.** `machine-cost` was worked out only if neither role's cost had raised an objection, accepted or not.

**Fix.** It is left out only if every role whose cost has grown is named already.

**Test.** `Rollout.AcceptingOneRolesCostDoesNotHideWhatTheOtherAddsToTheMachines`, which fails without it.

**Cost.** Some holds name two reasons where they named one.
