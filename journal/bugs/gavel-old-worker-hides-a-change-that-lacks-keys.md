# A worker of 0.12.0 hid a change that lacks keys

**Found by** a model acting as tester of the fixes to rulings and audits. One of those fixes caused it, and no release has it.

**How it showed.** Workers of 0.12.0 were taken. The audit missed a forged fact of old rules, and so did later ones in that directory.

**Cause.** The workers' protocol kept its version.

**Fix.** It is now 10.

**Test.** `TestNoReleasedWorkerOfAnotherLogicIsGreeted`, seen failing.

Two messages were untrue as well: that no audit lists an unapproved fact of old rules, and that only leaders up to 0.8.0 admit what it lists. Any leader lets a holder with no numbers set its country.
