# A second draft by the same key wiped fields without `--replace`

**Found by** a model acting as tester of the clients.

**How it showed.** Two drafts of `record create` by one key were submitted in order, and the second removed the first one's fields. `contact add` took roles in the same way. Release 0.6.0 does so too.

**Cause.** Only the drafter checked, and the leader lets a key write over its own unseen change.

**Fix.** A draft without `--replace` has the unsigned note `keeps`, and `change submit` then repeats the check. A draft of an earlier release has no note, and is sent as before.
Where another key has added the fields, the status is now 1, and was the leader's 2.

**Test.** `slips` of `TestMembersDoTheirDailyWork`.
