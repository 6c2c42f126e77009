# A follower that was cut off gave `bgpq4` ended routes

**Found by** a model acting as tester of 0.14.0 against outside programs.

**How it showed.** With every link down, a filter still had a route 40 s after it had ended. Unlike other answers, a filter names no checkpoint.

**Cause.** A follower counted as current while it had reached its upstreams' newest checkpoint, however old that was.

**Fix.** A filter needs a checkpoint that was cosigned in the last 10 s, or a quorum of witnesses that showed no later round in that time. Otherwise the connection closes. Fresh cosignatures alone would be simpler, but would stop all filters in every outage of writes and in every recovery. Files and proven answers name their checkpoint, and go on.

**Test.** `TestAFollowerGivesFiltersInAnOutageOnlyWhileTheWitnessesVouchForIt`, seen failing.

**Cost.** Filters stop while no quorum of witnesses answers, or while more have a later round than a quorum can spare, even if it was never saved. The first broke P4, so [the word of every mirror](../reads-at-a-start.md) now does as well: `TestWithoutTheWitnessesAFollowerGivesFiltersOnTheWordOfEveryMirror`.

**Still open.** If a mirror is silent too, or has a round that was never saved, nobody can show that the follower is current: `TestKnownIssueAFollowerGivesNoFiltersWhileAnEscrowedRoundIsInDoubt`.
