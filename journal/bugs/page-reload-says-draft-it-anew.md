# After a reload, the page advised drafting again what might be saved

**Found by** a model tester, in Chromium on 0.17.0: row W16 of the page's faults.

**How it showed.** The advice stood under "Do not draft it again", with a dead link. It also came after "Saved", and after a recovery.

**Cause.** The address named a draft that lived only in the worker.

**Fix.** A draft's name begins with its change's ID, by which an unsettled one is found again. Once signed, the address also has its link. A review asks whether the change is logged, and shows no caution for one that was sent.

**Test.** `TestAReloadFindsASignedDraftAsItStands` and `TestAnUnknownOutcomeIsSettledAfterARecovery`.
