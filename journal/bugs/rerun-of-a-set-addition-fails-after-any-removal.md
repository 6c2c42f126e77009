# A rerun of `as-set add` fails after another member is removed

**Found by** a model that [attacked 0.15.0's commands](../attack-members-and-feeds-0.15.md). It is **open**.

**How it shows.** `as-set add AS2` ends as unknown, and a colleague then removes AS1 from the set. If the addition was saved, its rerun exits 4 and says that it was written over, though AS2 is in the set. If it never arrived, the rerun ends as unknown again. Nothing is lost, and `--afresh` makes the change.

**Cause.** `overtakes` takes any removal to write over any addition to that set. The leader refuses a set's change that was drafted before another.

**Fix.** One was tried, and dropped. With `overtakes` comparing members, the first scene passed. But a member's own later removal then no longer ended the note of an addition that never arrived. Its rerun, which is saved today, met the leader's refusal and ended as unknown. So the leader must compare members too, or "written over" and "can no longer be saved" must be two questions.

**Test.** `TestKnownIssueARerunThatAddsToASetFailsAfterAnotherMemberIsRemoved`.
