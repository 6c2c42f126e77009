# After one restart of a waiting recovery, a new draft was refused, and the only cut lost a saved change

**Found by** a model acting as tester of cosigning and the head.

**How it showed.** The last round's fully cosigned note was in no source. `recover --wait` was run again while its record waited, and then with another `--pool-key`. That was refused as `scattered-witnesses` with every cosigner up, and offered a cut before the last saved round.

**Cause.** A run with a draft wrote the record's answers over the file `answers`. Those lack the escrowed notes, and may be fewer. A kept answer then won over the same witness's fresh one, which had the note.

**Fix.** One type, `cosigners.Answers`, gathers answers in memory and on disk, and only grows. A kept answer takes the note of a later copy, which also mends a directory that is already in that state.

**Test.** `TestARedraftFindsItsHeadThoughTheKeptAnswersLackTheirEscrow`, and `TestARecoveryThatIsStoppedMovedAndRedraftedAtRandomEndsOnTheSameHead`, which failed for each of its seeds.

**Cost.** None.
