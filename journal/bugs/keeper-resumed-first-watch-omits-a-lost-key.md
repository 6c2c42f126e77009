# A first watch that was stopped just before a recovery omitted the lost key

**Found by** a model acting as tester of [the interim watch](standin-first-watch-is-blind-while-it-reads.md). It compared stopped first watches with unbroken ones, over random changes of contacts. 0.13.0 does not show it.

**How it showed.** The watch was stopped while it read the log, and the next entry was a recovery that ruled one of its keys stolen. The recovery's event had no `lost_keys`. It was still flagged, and the key did not count.

**Cause.** `powersBefore` opened an epoch whose record is at the watch's own place, so the key was gone before the filter met that recovery.

**Fix.** Open the epochs only up to the entry before.

**Test.** `TestAWatchThatIsStoppedJustBeforeARecoveryNamesTheLostKey`, seen failing.
