# Status listed every witness as not signing, with no reason, while all were well

**Found by** a model acting as tester of the changes to rounds.

**How it showed.** One replica of three and all mirrors were down, with a round open. `status` said `0 of 4 signing` of the witnesses, where 0.11.0 said `4 of 4`.

**Cause.** A leader [asks no witness](stress-q88-lost-round-stops-writes.md) until the round has a spare copy.

**First fix.** Each such witness's note said that it had not been asked, and what to start. The count and `cadastre_witnesses_signing` were still 0.

**Fix.** Once a round has left a witness waiting for 400 ms, the leader asks for its `/healthz` each second, and counts it by that. So one that stops meanwhile is noticed too. The same goes for stock witnesses, which wait for the mirrors. No vote changed.

**Tests.** `TestWitnessesThatAreWellCountThoughTheRoundCannotAskThem`, and `TestStatusSaysWhyTheWitnessesWereNotAsked` for the time before the first answer.

**Cost.** Those calls, during such an outage. A witness that is well but would refuse the round counts until it is asked.
