# A signature that crossed a redraft of the record was stranded

**Found by** the project itself, which had noted it in [proposals](../proposals.md).

**How it showed.** A trustee said yes to a record after the commander had looked in the mailbox, and before its new draft arrived. That trustee could sign no other record. The commander never collected the signature, and saw only a trustee who did not sign. If three crossed, no draft that it knew of could get a quorum.

**Cause.** The commander collected signatures only for its newest draft.

**Fix.** It keeps the draft that it has replaced, in `record.replaced`, and collects for that too. It names the trustees who are bound, and says whether the rest make a quorum. With the earlier options, the recovery takes that draft up again with those signatures.

**What cannot be prevented.** The yes and the redraft happen on two machines, so some signatures will always cross.

**Test.** `TestASignatureThatCrossesARedraftIsNotLost`, in `internal/e2e/board`.
