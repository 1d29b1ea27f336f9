# B2033: a much worse model went live if a cutover happened during its publish

**Found by** a model testing canaries and models.

**How it showed.** A poor model served, and another poor one had passed its checks. Before it was staged, a good one went live. The poor one then replaced that, unheld. A rollback was undone in the same way.

**Cause.** The manifest said that a comparison had been made, and not with what.

**Fix.** It names that generation. Once its files are stored, `publish` looks what serves, and runs all its checks again if that is another. The swap that stages it refuses a later change.
A controller holds a generation for `quality` if it still meets another floor.

The controller's own comparison would not have done: it has two samples, and so passes a loss of a quarter. A manifest that 0.6.0's `publish` wrote names no generation, and is judged as before.

**Test.** `test_an_export_is_compared_again_if_another_goes_live_during_its_publish` and `AGenerationReplacesOnlyTheOneThatItWasComparedWith`.

**Cost.** Such a publish takes its checks twice. One that meets a commit in the moment of its staging is refused, and must be run again.
