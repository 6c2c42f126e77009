# A post-dated order outranked the trustees' later ones

**Found by** a model acting as tester of the rules.

**How it showed.** A claimant drafted an order with a `seen` that the log had not reached. Once it had, the order undid a later `contact replace`.

**Cause.** Rank compares the stamps that drafters choose, and nothing showed a stamp or checked it.

**Fix.** A review prints the stamp, and online warns of one beyond the log. A draft carries its cosigned checkpoint. With a trust file, `change sign` lets a trustee sign
only a stamp that this checkpoint, its memory or a replica proves. Without one it can verify nothing, and says so. Nor can it for an epoch that it lacks: the first
attempt refused those, and with them a recovery's order on members' keys.
The leader cannot help, since by then the stamp is in the past.

**Test.** `TestMembersDoTheirDailyWork` (`post-dated`).
