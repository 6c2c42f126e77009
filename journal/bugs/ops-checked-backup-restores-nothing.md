# `backup check` passed a backup from which no replica would start

**Found by** a model acting as tester of the operator's tools.

**How it showed.** With one bit of a checksum flipped and the manifest signed again, the check exited 0 and every replica refused the seed.

**Cause.** The check had its own reading of a backup, which was kinder than a start's.

**Fix.** It also calls `archive.CheckSeed`, which now reads the lists of copies and erasures as a start does.

**Test.** `TestABackupThatStartsNoReplicaFailsItsCheck`.

**Cost.** The backup's checkpoint is proven twice.
