# A trustee signed the fence before seeing what the recovery would do

**How it showed.** `trustee check --wait` said only `ready`. Who loses and gains came with the record, after the fence, which cannot be lifted.

**Cause.** The waiting check had the verdicts, but only the check of a record put them into words.

**Fix.** The same words come just before `ready`, and again for a new draft. A thief's later changes are told after a pause that doubles from 30 s to 8 minutes, which makes about ten tellings an hour, and not after the fence. The words are worked out on a copy of the findings, so a record that arrives meanwhile does not wait for them. At first they left out irregular changes and a refusal of the draft, so that an undecided squatter read as "Nothing is undone".

**Tests.** `TestAWaitingTrusteeIsToldWhatItsDraftLeavesOpen`, `TestAWaitingTrusteeSignsTheTrueRecordAndRefusesAnAlteredOne`, `TestTheEffectIsToldAgainOnlyIfItChangesAndThenSeldom` and `TestTheRecordDoesNotWaitForTheEffect`.
