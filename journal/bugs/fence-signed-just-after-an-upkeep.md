# A fence that was signed just after an upkeep ended `recover --wait`

**Found by** a model, before 0.9.0.

**How it showed.** The command exited 1, and said that a signed file was not a copy of its fence. A second run went on.

**Cause.** A new epoch was noticed only while following the log, every 5 s. The pass that took the signatures drafted a new fence, and compared them with that.

**Fix.** A pass that finds a later epoch than the one in which it waited starts again.

**Tests.** `TestAFenceThatIsSignedJustAfterAnUpkeepIsSuperseded` in `internal/incident/recovery`.
