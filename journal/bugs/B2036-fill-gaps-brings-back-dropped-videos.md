# B2036: with two models, `fill_gaps` brought back what a refresh had dropped

**Found by** a model testing added items.

**How it showed.** A refresh dropped 20 added videos. A second model without `--position` was given them, and from there they came back.

**Cause.** `items missing` listed a run's additions though the run had dropped them. And a copy has a new position, so it looked like a new upload.

**Fix.** It lists only what the other generation has, and leaves out the ids that the log also has from before the asking generation's position. So does the hold.
A video may be uploaded again on purpose, and must then outlast a cutover. So within a model an id still counts if it was added to the other generation's own run, or if that generation has the later position.

At first nothing was left out within a model. A model testing the fix showed that a copy then came back by way of a rollback target.

**Test.** `ACopyInAnotherModelDoesNotBringBackWhatARefreshDropped` and `ACopyIsNoUploadButASecondUploadIs`.

**Cost.** A list that is not empty reads the log's earlier part too.
