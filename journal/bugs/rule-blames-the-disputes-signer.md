# `rule` named the key that signed a dispute as the signer of the disputed entry

**Found by** a model acting as tester of 0.14.0.

**How it showed.** An honest key disputed a stolen key's sale. "Whom to ask" said `entry N, by` the honest key, which invited a ruling on that one.

**Cause.** The question about a held dispute put the file's signers where a lead has the entry's.

**Fix.** That line now asks about the file. The list of questions has the keys that the file calls stolen, and those that signed its entries.

**Test.** `TestTheKeyThatSignedADisputeIsNotBlamedForItsEntry`, seen failing.
