# B2036: with two models, `fill_gaps` brought back what a refresh had dropped

**Found by** a model testing added items.

**How it showed.** A refresh dropped 20 added videos. A second model without `--position` was given them, and from there they came back.

**Cause.** `items missing` listed a run's additions though the run had dropped them. And a copy has a new position, so it looked like a new upload.

**Fix.** It lists only what the other generation has. Against another model, or a staged run, it also leaves out the ids that the log has from before the asking generation's position.
Against a generation of its own model that has served it does not, since a video may be uploaded again on purpose, and must then outlast a cutover.

**Test.** `ACopyInAnotherModelDoesNotBringBackWhatARefreshDropped`.

**Cost.** A list that is not empty reads the log's earlier part too.
