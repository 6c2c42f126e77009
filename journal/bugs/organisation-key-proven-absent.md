# An organisation's key was denied if it came later, or before 0.8.0

**Found by** the models that fixed the same for new imports and new holders.

**How it showed.** A holder's answer showed its organisation's key, and a lookup of that key "proved" that nobody has it.

**Cause.** The state indexes one handle, and an identity can be made from one more name. These holders had their id in both places.

**Fix.** RDAP and WHOIS, from wording 11, index the imported keys, those of custodial holders and the `custody-id`s, and put the holder's id in the proof. The verifier checks that the holder has that name. A key that a member wrote never counts, though the old expected-failure test asked for that: any member could then answer for any organisation.

**A failed fix.** In 93481d0c `reconcile` also made a later key the handle. A model acting as tester of that change showed worse harm on the real programs, and reverted that part. Under a hold on their numbers the holders were renamed, and the rows that were to keep their ids were refused. Later runs took the true ids for fresh ones, so exports had wrong ids for good. The freed id could also be denied by lookups, or taken by a newcomer.

**Test.** `TestAHolderKeepsItsHandleAndIsFoundByALaterOrganisation`, `TestIDsOutlastOrganisationsThatComeUnderAHold` and `TestAHolderIsNotDeniedUnderItsOtherName`, seen failing; `TestAReplicaCannotSuggestAHolderOfAnotherName` and `TestOnlyTheRegistryGivesAHolderAnotherName`.

**Cost.** A server reads all holders once at each checkpoint at which a name is missed.

**Left.** After a claim the state does not show who wrote a later key, so it is denied again (`TestKnownIssueAClaimEndsALaterOrganisationsKey`). The member and the registrar can make it the handle.

## Why no fix exists

This is about a *proven* denial of an early or later key, or of an enrolled holder's id, under rules 1 to 7. The name lies only in a leaf whose place does not depend on it, so a proof that no holder has it must open every holder. A server can therefore withhold its suggestion unseen. `cadastre lookup` gets no suggestions, and still denies such a name (`TestKnownIssueALookupDeniesAnEarlyImportsOrganisation`). A new call in the API could give it some, and was not tried. A proof needs rules that index those two names beside the handle.
