# `trustee check` passed a head with entries that no witness saw

**Found by** a model acting as tester of recovery.

**How it showed.** A drafter moved the head past all 7 answers, to take in a round that it had left at one mirror. The check
exited 0, and the thief's allocation was served.

**Cause.** The ceremony had its own, weaker rule for the head, and the audit dropped its own finding that the head was excluded.

**Fix.** The audit, the ceremony and the certificate share [one rule](../open-round.md). `trustee sign` applies it to the record's
answers. `trustee check` also asks the cosigners whose answers the drafter left out. An old test asserted that such a head is
signed, and was turned round.

**Test.** `TestTrusteeRefusesAHeadThatItsOwnAnswersExclude`, `TestCheckHearsTheAnswersThatADraftLeavesOut`,
`TestTrusteeIsToldWhichEntriesAreInDoubt`.
