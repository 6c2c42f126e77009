# Columns such as `PhoneNumber` went into the permanent log

**Found by** a model that used the product as an outside user would, on release 0.7.0.

**How it showed.** `record sync` published `PhoneNumber` and `AdminPassword` with status 0. An import did the same with `OrgTechPhone`, names and streets, and `record create` had no guard at all.

**Cause.** The guard was a list of bad words, split at dashes. No such list is complete.

**Fix.** One list of public fields, in `internal/fields`, for every command that writes fields. Any other name needs `--publish`. A holder's own `address` and `phone` are public only when it writes them itself.

**Not changed.** Free text in a known field is searched only for e-mail addresses. In an import, fewer than 1 in 10,000 of those are notes: LACNIC's dump has one, in `city`.

**Test.** `TestOnlyKnownFieldsArePublicWithoutConsent`, `TestAFieldThatIsNotKnownToBePublicNeedsADecision`, `TestSyncSendsOnlyTheDifference`, and `slips.txtar` in `internal/e2e/members`.
