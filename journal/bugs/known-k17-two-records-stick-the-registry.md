# Two records for one epoch stopped the registry for good

**Found by** a model reproducing known issues.

**How it showed.** One trustee signed two drafts from two machines, and each got its quorum. 4 witnesses took one record and 3 the
other. Neither opened, and no later recovery got a quorum of answers.

**Cause.** Two quorums of 3 in 5 share one key. A cosigner kept the first record that it saw, and refused all that followed the other.

**Fix.** The trustees recover again, after either record. A cosigner on the other answers that fence, saying truly that it signed
nothing there, and then takes the next record. It never cosigns under the rival itself, so at most one of the two opens. It goes
along only if it has cosigned nothing past its own record's opening, so no quorum is left for the move once a change was saved. And the
trustees of its own record must have signed, so retired keys cannot build a longer chain. `recover` fences nothing if a quorum
has cosigned under the other record, and a ledger allows one record for an epoch, whichever it follows. No format changes.

We did not ask for quorums that share three trustees: that is 4 of 5, and existing registries have 3. Nor did we add a statement that
names both records, which every client would have to learn.

What it costs: cosigners of 0.4.0 do not move. If liars helped the abandoned record to open unseen, a client that followed it
must forget that epoch. One more question goes to the witnesses before the fence of any epoch but the first.

**Test.** `TestARecoveryGetsPastTwoRecordsThatSplitTheCosigners`, `TestARecordThatOpenedIsNotLeftForItsRival`,
`TestAGateLeavesItsRecordOnlyIfItsTrusteesSaySoAndItCosignedNoChange`, `TestTrusteeFollowsOnlyOneOfTwoRivalRecords`.
