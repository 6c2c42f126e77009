# An upkeep could lower the version of the rules

**Found by** a model acting as tester of version 7, by reading. The model that fixed it reproduced it in a test.

**How it showed.** A draft was edited to name version 6 in a registry under 7. A trustee's review passed it, and the leader opened the epoch.

No release drafts one. An upkeep of 0.11.0 keeps a version that it does not know, and its recovery stops at the replay of such an epoch. Both were read, and not run.

**Cause.** Nothing compared the two versions.

**Fix.** Drafting, a trustee's review and the leader refuse a lower version. Such a record that is signed still verifies, so a stored chain opens, and a leader takes back an epoch that the cosigners have.

**Test.** `TestNoUpkeepLowersTheVersionOfTheRules`.

**Cost.** None. A recovery's edited record passes if a quorum of trustees signs it with earlier releases.
