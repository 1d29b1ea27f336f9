# B807: a padded sample turned the quality hold off

**Found by** a model stressing the rollout.

**How it showed.** With padding of weight 1, both generations had 0% hits, and one that halved users' hits went live. A sample of training traffic also favoured an overfitted model.

**Cause.** Padding was dropped only from requests without weights, and no hits against no hits counted as a draw.

**Fix.** Padding is dropped whatever its weights, and so is any id that ends most histories. A sample whose newest views neither catalog has holds the rollout. `--holdout` takes unseen traffic. We did not hide the newest view that either catalog has, since that needs a second pass over the stored index.

**Test.** `test_a_sample_that_the_trainer_has_padded_is_compared_by_its_views`, `test_a_sample_whose_newest_views_no_catalog_has_is_no_comparison` and `test_a_holdout_shows_a_model_that_fits_only_its_training_traffic`.
