# A thief's confirmation closed the lead to a second victim

**Found by** a model acting as tester of the fixes to disputes.

**How it showed.** One victim's dispute made the buyer a suspect. In the same run, the thief confirmed another victim's sale with the stolen key. Nobody was left to ask. `explain leads: --holder` did the same.

**Cause.** A confirmation was weighed by the suspects from before the step, and the leads by those after it.

**Fix.** Any confirmation may close a lead, so each waits for `--accept`.

**Test.** `TestAnUnconfirmedDisputeClosesNoLead`, seen failing.

**Cost.** A true confirmation needs `--accept`.
