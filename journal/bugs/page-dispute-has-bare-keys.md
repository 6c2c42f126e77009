# A dispute offered bare keys, and called an intruder's key a contact

**Found by** a model tester, in Chromium on 0.17.0: row W15 of the page's faults.

**How it showed.** One entry said both "NOT signed by any contact" and "Signed by a contact".

**Cause.** Names came from the registry's list, which the intruder had written, and the dispute left them out.

**Fix.** Where the watch does not know the key, its word prevails. Each key of a dispute says whose it is.

**Test.** `TestAMemberSeesAForgeryAndVerifiesItsRecovery` and `TestAMemberFindsATheftAndDisputesIt`.
