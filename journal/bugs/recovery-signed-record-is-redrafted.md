# A record whose signed copies were in the inbox was drafted again

**Found by** a model acting as tester of the recovery.

**How it showed.** After a change of options, the operator was told to destroy the only record that could get its quorum.

**Cause.** `signed/` was read only after a run had ended by waiting.

**Fix.** It is read first. Its records count as `--signed` copies do if they were drafted in this directory and bear a trustee's
signature, which leaves out those of earlier incidents.

**Test.** `TestARecordWithCopiesInTheInboxIsNotDraftedAgain`.
