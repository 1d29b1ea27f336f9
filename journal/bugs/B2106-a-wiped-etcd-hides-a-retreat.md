# B2106: after a wipe of etcd, `status` had neither the canary nor why it retreated

**Found by** a model testing canaries and models.

**How it showed.** The history had only generations 1 and 3.

**Cause.** The history was rebuilt from the markers of floors alone, and only etcd held a retreat's reason.

**Fix.** A canary's marker gives it an entry too. The claim of a retreat names its canary and the reason, so a retreat from before the wipe keeps both, also once the clean-up has deleted the marker.

**Tests.** `Canary.RetreatsAfterEtcdIsWiped`, `TheReasonForARetreatOutlastsEtcd`, and `test_status_keeps_why_a_canary_retreated_when_etcd_was_wiped`, which failed before.

**Cost.** The store now holds the start of a judge's objection. A retreat that 0.6.0 staged has no stored reason.

Each new unit test failed with the fix taken out.
