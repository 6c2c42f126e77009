# `recover --wait` left a record that was no longer meant on the trustees' screens

**Found by** a model tester, as `tdense-outage-leaves-the-old-record-asked`. It breaks R10 and S6. [A fix](waiting-recovery-exits-in-an-outage.md) caused it, and no release had it.

**How it showed.** The trustees were asked "Sign the record?". Two mirrors went away, and the commander added a decision to the ruling. `recover` gave up its draft, could draft no other, and kept trying. A trustee said yes to the old question, and could then never sign the record that was meant. The proposal of a fence stayed likewise. So did the record, if the run after an edit failed before it had looked at its draft.

**Cause.** The command took a question back only as it ended, which it no longer did at a missing quorum. And it went only by the job's word that a draft was given up, which an early failure never gives.

**Fix.** Between two tries it leaves the mailbox as a command that ends, and comes back as one that starts. So it also finds a signature that was made meanwhile, before it may replace that record. An edit that is followed by any failure withdraws the record again.

**Test.** e2e/board `TestAnEditWithdrawsTheQuestionThoughNoOtherCanBeDrafted`.
