# After a flood, `rule` left out `CLAIMED SINCE`

**Found by** a model acting as tester, as `suspect-flood-hides-claimed-since`.

**How it showed.** The thief of the custodian's key logged one record 263,000 times. The ruling then voided a genuine record of a holder that had been claimed since, and `rule` marked no holder, so nobody excepted it.

**Cause.** `rule` read only the listed verdicts. So did the count of holders that are left with a former custodian.

**Fix.** Both go through `Findings.Every`. See [Deciding by every verdict](../every-verdict.md).

**Test.** `TestAFloodHidesNoClaimedHolderThatLosesTheCustodiansChanges` in `internal/cli/incident`.
