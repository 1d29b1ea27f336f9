# B2052: an export on S3 that was replaced between its ids and its vectors was paired wrongly

**Found by** a model testing the libraries and services that genpin uses.

**How it showed.** 50 of 50 added videos were served with another video's vector.

**Cause.** Each input was checked for changes only while it was itself being copied, by sizes and times in whole seconds.

**Fix.** After each input is copied, all so far are listed again, and their ETags count too.

**Test.** `test_ids_that_are_replaced_while_the_vectors_are_copied_are_refused`.
