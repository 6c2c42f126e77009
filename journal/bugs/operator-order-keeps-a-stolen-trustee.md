# A stolen trustee's signature got the members' order refused

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The key's rightful owner signed the record and the order. `change submit` was refused, and no command could remove
the signature.

**Cause.** Whoever signed the record also signed the order, which is a change of the next epoch.

**Fix.** The order keeps only the signatures of that epoch's trustees. Any other trustee signs only the record, and is told so.

**Test.** `TestAStolenTrusteeKeyIsLeftOffTheMembersOrder`.
