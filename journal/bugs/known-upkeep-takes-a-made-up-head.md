# Trustees signed an upkeep whose head did not exist

**Found by** a model reproducing known issues.

**How it showed.** Whoever carried the draft added one made-up leaf to its head. Trustees signed it and every cosigner took it. No
later epoch could follow, since nobody had that leaf.

**Cause.** A trustee checked that the head contains a quorum's answers, and never that anybody had answered with it, or held it.

**Fix.** A trustee refuses a head that the record's answers exclude. That alone was not enough, nor would more answers be: with
the log key, every honest witness can be made to cosign a made-up hash. So an upkeep's draft carries the entries that no quorum of
mirrors is shown to hold. `trustee sign` checks them against the head and keeps a copy. We did not let a ruling go back behind a
record's head, since every client relies on heads only growing. An upkeep whose mirrors lag by over 20 MiB is refused, and takes a
recovery. For a recovery's record, `trustee check` reads the entries, and `trustee sign` warns if no quorum of mirrors answered
with them. Editing each line of a draft showed three values that a trustee was not shown: a hole's hash, a registrar's details,
and the exceptions to `void-irregular`.

**Test.** `TestTrusteeRefusesAHeadThatItsOwnAnswersExclude`, `TestTrusteeRefusesAnUpkeepWhoseHeadNobodyIsShownToHold`,
`TestNoEditOfADraftGoesUnnoticed`.
