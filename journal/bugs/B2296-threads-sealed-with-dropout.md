# B2296: threads that shared a model sealed vectors made with dropout

**Found by** a model testing the clients.

**How it showed.** Four threads uploaded with one PyTorch model. 15 of 80 uploads were confirmed as sealed, and served with another vector than their checkpoint's.

**Cause.** Each call set eval mode and restored what it had found, so the first to finish turned training on under the others.

**Fix.** Each layer keeps a stack of the modes that its users found, so the last one restores the first.

**Test.** `test_a_model_is_evaluated_until_its_last_user_is_done`.
