# A draft of 0.7.0 that was replaced anyway kept the epoch of the old kind

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** Everybody upgraded while an unsigned draft waited. The record changed, and yet was of version 1, with no word of that.

**Cause.** The roll call took the old draft's version before it was known whether that draft would survive.

**Fix.** The roll call always chooses. `keepOutdatedDigest` tries the old version, keeps it only if the digest is then the same, and says so.

**Test.** `TestADraftOfTheOldKindKeepsThatKindOnlyIfItStaysTheSame`, seen failing.

**Cost.** A second index of the verdicts, when an earlier release's draft is worked out again.
