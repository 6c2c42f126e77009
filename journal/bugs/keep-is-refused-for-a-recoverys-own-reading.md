# A recovery's own reading before the fence got `--irregular keep` refused after it

**Found by** a test of 0.11.0, in a full run. The fix for [verdicts-keep-covers-what-no-audit-listed](verdicts-keep-covers-what-no-audit-listed.md) caused it, and no release has it.

**How it showed.** A recovery in a new directory met a hole before its fence, which a source then filled. With writes stopped, it refused to keep the irregular changes.

**Cause.** The unfinished reading counted as the directory's last audit, and one that had shown nothing.

**Fix.** Findings that a recovery passes on its way to the fence change nothing about what `keep` covers.

**Test.** `TestAHoleThatIsFilledAtTheFenceIsReplayed`, unchanged, and seen failing.
