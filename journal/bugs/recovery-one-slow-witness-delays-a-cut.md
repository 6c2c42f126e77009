# One witness that withheld its clock added 20 seconds to each run that offered or took a cut

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** It answered the fence and then hung. With writes stopped, the refusal took 20 s, where 0.11.0 took 0.3 s, and the cut took 20 s more.

**Cause.** [The list of cuts](audit-only-cut-drops-a-proven-backup.md) waited for every witness that was up.

**Fix.** It waits for a quorum, and for the rest only if they could lengthen a cut.

**Test.** `TestACutWaitsForSlowWitnessesJustIfTheyCouldLengthenIt` checks the new rule, and so could not fail before it. The delay itself was seen on real processes.

**Cost.** None. The wait remains where the slow witnesses could matter.
