# A member's own text made answers call it custodial

**Found by** a model acting as an independent pilot of 0.9.0.

**How it showed.** Leaders up to 0.8.0 logged `custody: first given to key KEY` like any field. Release 0.9.0 then said that a custodian signs for that holder, in a registry that has none.
It also asked the registrar to approve the holder's new keys, and left the field out of an RPSL dump.

**Cause.** The value alone made a mark. Who wrote it, and whether there is a custodian, did not count.

**Fix.** The field's stamp shows whether a mark came with the holder, by an order, or from a contact, and a contact's is only text. That is not enough by itself: an enrolment under 0.8.0 can have
the very bytes of a custodial one, and a program can choose an order's stamp. So any mark but the import's counts only if the pool names a custodian, which no registry from before 0.9.0 does.

| Reader | Where it finds the pool |
|---|---|
| A replica, admission and exports | In the state |
| RDAP, WHOIS and their verifier | In the proof that every answer has already |
| The client | By one more lookup, only for such a holder |
| `verify` of a saved lookup | Nowhere, so it goes by the stamp, and says `custody_unconfirmed` |

Adding the pool to the lookup's proof lost: a query has one valid proof, so every released client would have refused those answers, and saved ones would no longer verify.

**Test.** `TestAMarkThatAMemberWroteUnderAnEarlierReleaseIsOnlyText` in `rules`, and `TestAMarkCountsOnlyInARegistryWithACustodian` in `internal/server/reading`.
