# B312: the check of etcd's members aborted a controller that was short of descriptors

**Found by** a model testing the fix of [B76](B076-etcd-member-with-new-volume.md), which brought it in.

**How it showed.** With one member down and no descriptor to spare, both controllers ended with "epoll: Too many open files".

**Cause.** Dialling an absent member's own address makes an event loop, whose exception nobody caught.

**Fix.** That fails the one check, which is tried again.

**Test.** `test_a_controller_without_descriptors_outlives_its_look_at_an_absent_member`, which failed before.

**Cost.** While the shortage lasts, that controller reports no absent member.
