# B2086: a gateway without the store refused a new model

**Found by** a model testing canaries and models.

**How it showed.** It loaded the model from a peer and said that it was ready, but refused all of that arm's requests.

**Cause.** After a gap, only the store begins a permit, and a new model's began as if after one.

**Fix.** etcd may begin it for as long as the permit lasts under which the gateway heard of the model. We rejected going by whether `default` has a permit at the time: that may have been regained after a gap in which etcd was restored.

**Test.** `ClusterViewTest.EtcdAloneBeginsANewModelsPermitOnlyWithoutAGap`.

**Cost.** None.

**What failed.** At first that time was not extended when etcd renewed the permit, so a model whose record came seconds later, after a change of leader, was still refused. A model testing the fix found it. `NewModelsPermit.MayBeginFromEtcdForAsLongAsThereIsNoGap` covers it.
