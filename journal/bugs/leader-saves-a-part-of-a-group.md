# A leader saved a part of a group

**Found by** a model that read 0.14.0.

**How it showed.** A group's first changes were saved if a later one was refused, lacked a document, had an unknown outcome or did not fit any round. Beside an unknown outcome, the rest were refused for good.

**Cause.** Only the holds were read for the whole group. Its changes were then admitted one by one.

**Fix.** The leader [admits all or none](../reconcile-has-one-rule-of-order.md).

**Test.** Those of `replica/group_test.go` that [the leads](../leads-reconcile-0.15.md) name, seen failing.

**A second cause.** A replica refused a change that had expired, or was drafted before a recovery, and sent the leader only the rest of its group. It now sends the whole group, unless all are too late. `TestAChangeThatIsTooLateRefusesItsWholeGroup`, seen failing.
