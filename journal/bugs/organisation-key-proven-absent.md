# An organisation's key was denied if it came later, or before 0.8.0

**Found by** the models that fixed the same for new imports and new holders.

**How it showed.** A holder's answer showed its organisation's key, and a lookup of that key "proved" that nobody has it.

**Cause.** The state indexes one handle, and an identity can be made from one more name. These holders had their id in both places.

**Fix.** RDAP and WHOIS, from wording 11, index the imported keys, those of custodial holders and the `custody-id`s, and put the holder's id in the proof. The verifier checks that the holder has that name. A key that a member wrote never counts, though the old expected-failure test asked for that: any member could then answer for any organisation.

**A failed fix.** In 93481d0c `reconcile` also made a later key the handle. A model acting as tester of that change showed worse harm on the real programs, and reverted that part. Under a hold on their numbers the holders were renamed, and the rows that were to keep their ids were refused. Later runs took the true ids for fresh ones, so exports had wrong ids for good. The freed id could also be denied by lookups, or taken by a newcomer.

**Test.** `TestAHolderKeepsItsHandleAndIsFoundByALaterOrganisation`, `TestIDsOutlastOrganisationsThatComeUnderAHold` and `TestAHolderIsNotDeniedUnderItsOtherName`, seen failing; `TestAReplicaCannotSuggestAHolderOfAnotherName` and `TestOnlyTheRegistryGivesAHolderAnotherName`.

**Cost.** A server reads all holders once at each checkpoint at which a name is missed.

**Later.** `cadastre lookup` got no suggestions, `LookupMany` lacked even the fallback to an imported key, and a claim ended a later key. Both calls now share `client/other_names.go`, which asks `/v1/names` and checks the holder as a verifier does. From wording 12 RDAP and WHOIS, like the command, deny only the handle, and say that a holder may have the name otherwise. So nobody gains a false denial by cutting a suggestion out. `TestALookupFindsAHolderByItsOtherName` and `TestAKeyThatIsNotTheRegistrysWordIsDeniedOnlyAsAHandle` replace the two expected failures.

That costs a missed name one more request. `verify` gives status 3 to a name's denial in an older wording, which claimed too much.

## Why no more can be done

Under rules 1 to 7 such a name lies only in a leaf whose place does not depend on it, so a proof that no holder has it must open every holder. A server can withhold its suggestion unseen.

Nor is a claimed holder found by a key that a later dump gave it. A first idea was to compare the field's stamp with that of the custodian's removal, or of the member's first key. But the member chooses the former, and overwrites the latter by changing keys. So one that wrote another's key leaves the same state. The member and the registrar can make the key its handle.

`TestTheStateDoesNotShowWhoWroteAClaimedHoldersKey` is the proof. In one log the custodian and the registrar write a key, and the member then claims. In another the member claims, and then writes that key alone, with the same stamp. Both end at one state root. A lookup is a function of the state, so it finds the holder in both or in neither, and to find it in the second lets any member answer for any organisation. The claim cannot leave a mark either, since the rules guard no spare field, and `custody-id` is the id that exports give. It would take a new version of the rules, or a new kind of answer that carries the logged entry.

That stays open, as `TestKnownIssueAClaimEndsALaterOrganisationsKey`.

## In 0.15.0

A claim stops until the key is the handle, or is given up: `TestAClaimStopsUntilALaterOrganisationsKeyIsTheHandle`, seen failing. An imported id then no longer finds the holder, since it has only one handle. Holders that were claimed earlier stay as they are.
