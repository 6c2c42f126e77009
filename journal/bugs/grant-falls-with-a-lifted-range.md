# A grant falls with a thief's lifting of a range (open)

**Found by** a model acting as tester, as a lead, and then run on the real programs.

**How it showed.** A thief lifted a key's range. The holder ran `contact grant KEY transfer`, and the key signed a sale. The recovery voided the lifting, and undid the grant and the sale as dependents.

**Cause.** A key with a range takes no grant, and the replay sees the range again. The leader cannot know that the lifting was a thief's.

**Caused by a fix?** No, but a new refusal of a put-contact advised `contact grant`. That advice is gone.

**Why it is open.** A cure changes what a grant means, which takes new rules, or has the leader refuse grants to any key whose contact was put.

**Test.** `TestKnownIssueAGrantFallsWithAThiefsLiftingOfARange`.
