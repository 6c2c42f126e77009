# Status listed every witness as not signing, with no reason, while all were well

**Found by** a model acting as tester of the changes to rounds.

**How it showed.** One replica of three and all mirrors were down, with a round open. `status` said `0 of 4 signing` of the witnesses, where 0.11.0 said `4 of 4`.

**Cause.** A leader [asks no witness](stress-q88-lost-round-stops-writes.md) until the round has a spare copy.

**Fix.** Each such witness's note says that it has not been asked, and what to start. The count and `cadastre_witnesses_signing` are still 0.

**Test.** `TestStatusSaysWhyTheWitnessesWereNotAsked`.

**Cost.** None.
