# Features for a float64 input

## The problem

Features travelled as float32, whatever the tower's input. One tower weighed views by their age, from Unix times as float64. A float32 moves such a time
by up to 64 s, and 190 of 200 answers were wrong. Nothing said so.

## Decisions

`Feature` gained `doubles`. The rest is about the other pairs of list and input.

| Given | Input | Choice | Why |
|---|---|---|---|
| `floats` | float64 | Refused | They are rounded before a gateway sees them, in JSON too. No test of the value helps: a rounded time looks like a whole number |
| `ints` | float64 | Taken if exact | The gateway can tell |
| `doubles` | float32 or narrower | Rounded, and refused beyond float32's range | The trainer fed that input the same way, and callers need not know its type |

A warning from `publish` would have left the answers wrong. Refusing breaks callers that send small, harmless `floats` to a float64 input, and we accept that.

The Python client cannot know an input's type, so it must send `doubles`. But a 0.3 gateway skips that field, and would give an input of free size an empty row without a word.
So the client sends the values in both lists, at 12 bytes each in place of 4, and a gateway takes the pair only if they agree. That also lets callers
of a float64 tower move before the cluster does, and lose no request.

The reference tower has no features, and its requests take no new step.
