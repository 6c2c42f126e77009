# An organisation's key was denied if it came later, or before 0.8.0

**Found by** the models that fixed the same for new imports and new holders.

**How it showed.** A holder's answer showed its organisation's key, and a lookup of that key "proved" that nobody has it.

**Cause.** The state indexes one handle, and an identity can be made from one more name. These holders had their id in both places.

**Fix.** `reconcile` makes a later key the handle, and the rows state the id. Readers that miss a handle also try the identity of that id.
A registry from before 0.8.0 has no custodian to rename its holders. So RDAP and WHOIS, from wording 11, index the imported keys and the `custody-id`s, and put the holder's id in the proof. The verifier checks that the holder has that name. A key that an editor wrote never counts, though the old expected-failure test asked for that: any member could then answer for any organisation.

**Test.** `TestAHolderIsFoundByAnOrganisationThatItGetsLater` and `TestAHolderIsNotDeniedUnderItsOtherName`, seen failing, and `TestAReplicaCannotSuggestAHolderOfAnotherName`.

**Cost.** Such a holder's handle changes, and older clients then miss its id. So do new ones if the id has letters of both cases, or if the holder was imported under yet another key. A name that is nobody's takes up to three more lookups. A server reads all holders once at each checkpoint at which that happens.

## Why no fix exists

This is about a *proven* denial of an early key, or of an enrolled holder's id, under rules 1 to 7. The name lies only in a leaf whose place does not depend on it, so a proof that no holder has it must open every holder. A server can therefore withhold its suggestion unseen. `cadastre lookup` gets no suggestions, and still denies such a name (`TestKnownIssueALookupDeniesAnEarlyImportsOrganisation`). A new call in the API could give it some, and was not tried. A proof needs rules that index those two names beside the handle.
