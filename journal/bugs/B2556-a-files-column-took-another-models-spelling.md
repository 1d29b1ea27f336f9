# B2556: a file's column took another model's spelling, and changed the wrong attribute

**Found by** a model testing the fix of B2552.

**How it showed.** `default` had `age_rating`, and `wide` had both that and `ageRating`. `items set` of the column `ageRating` was confirmed, and in `wide` changed `age_rating` instead. `items add` reads files with the same code.

**Cause.** The reader gave each column the spelling of the first serving model, so `WriteSchema::Resolve` never saw the name in the file.

**Fix.** A column is renamed only if every generation that the write reaches takes both names for the same attribute. Never to rename would log each column of a file in capitals twice, and so halve the number that fit.

**Test.** `test_another_models_spelling_does_not_redirect_a_files_column`.

**Cost.** That write is refused while the two models differ in this way, since `default` would need it under a name that is another attribute in `wide`.

**Two remainders**, both fixed since.

- The refusal advised giving the values under the other name, which sets the other attribute in `wide`. It now says to publish the models with the same names.
- A write is logged under each kept generation's spelling. So a staged generation or rollback target that had both names got the value in both attributes. Such a copy is now `not_for` its own name, and readers skip it:
  a generation with one spelling takes the given column. The copy stays for replicas of 0.6.0, which match exact names and so still fill both. The writer is warned.
  A refusal would have let a generation that does not serve stop writes. `EachGenerationGetsAValueInTheOneAttributeThatItsNameMeansThere` and `test_a_generation_with_both_spellings_gets_a_value_in_one` failed before.
  The cost: what was written as `ageRating` and served as `age_rating` is not in `age_rating` once that generation serves.

A model testing this found that a generation with both names that is published after the write gets the value in both, against a new sentence of the manual. The sentence was wrong, and is corrected.
One attribute has the name that was given, and the other was serving the confirmed change, which must hold in later generations. Marking every copy would undo it.

**Since [one schema](../one-schema.md),** no two models can come to differ in this way, and the renaming, the copies and their costs are gone. Where an old store has them, the cluster knows that they are two attributes,
so the write is accepted and reaches only the one that it names. The tests above became `AValueNeverReachesAnAttributeThatWasServedBesideItsOwn` and `tests/test_attributes_in_doubt.py`.
