# With a bare quorum, one witness that had been away made `explain --until` select too much

**Found by** a model acting as tester of the fixes to dates.

**How it showed.** 25 witnesses answered, of which one had been down. Every change of that time was selected, whatever `--until` said.

**Cause.** A period starts when a quorum had not yet seen the entry. A witness showed that only up to its last earlier checkpoint, since it might have thinned a later one out.

**Fix.** A witness says where it has thinned nothing, which is among its last 3,600 checkpoints. There it counts up to the time of its next. See [dating](../dating.md).

**Test.** `TestAWitnessThatWasAwayDoesNotWidenTheWindowOfABareQuorum` in `internal/incident/dating`, and `TestRowsAreAdjacentOnlyWhereNothingWasLost` in `internal/witness`.
