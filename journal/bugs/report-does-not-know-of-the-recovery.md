# The report of a finished recovery did not say that it had finished

**How it showed.** The `report.html` that a board is handed afterwards said "A recovery puts this right", and named no new epoch, time or signer.

**Cause.** It was made from the findings alone, which are older than the record.

**Fix.** Once replicas can start, `recover` writes it again with the verified certificate: the epoch, the witnesses' time on its first checkpoint, and the trustees who signed. The findings are unchanged.

**Tests.** `TestAFinishedRecoveryIsDatedAndItsSignersStayText`, and `TestThePrintedCommandsLeadFromARulingToAMembersNewKey` on the real programs.
