# One lying witness could make a trustee read the whole log from every mirror

**Found by** the board's incident with `--bare-quorum`, whose liars claim trees that they have invented.

**How it showed.** In a registry that was taking writes, one trustee in three stood still for 15 to 25 s before it was ready, and pulled 30 MB more of a log of 18 MB. Nothing bounded that by the base, so at full size it would have been 64 GB from each mirror, as tiles. A sitting went the same way. No verdict was wrong.

**Cause.** A trustee's check goes by the last fully cosigned checkpoint, and pinned that as a head without its note. The sources were opened again, and by then showed a later one. So the head seemed to have no escrow, and the answers of longer trees were weighed. To show that no mixture of the sources gives an invented root takes all their entries.

**Fix.** `Search.PinSaved` keeps the note as evidence, so nothing is weighed. An epoch of the old kind has no escrow, and was not tried.

**Test.** `TestAWitnessThatInventsALongerTreeCannotHaveTheLogReadForASavedHead`, which read 258 tiles, and now reads at most 2.
