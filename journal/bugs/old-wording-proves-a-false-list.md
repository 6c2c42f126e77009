# A replica could choose wording 3, and have a false "no entries found" verified as complete

**Found by** a model that reviewed release 0.7.0, with a replica that writes wording 3.

**How it showed.** For `-M 10.2.1.128/25`, wording 4 lists two objects and wording 3 none. `verify` said of both "this was the whole answer".

**Cause.** The verifier writes an answer again in the wording that the answer names. That shows it unaltered, and not that the wording is right. The wrong lists of wording 3 were fixed for honest replicas only.

**Fix.** Where the verifier takes a branch that is kept only for an old wording, and that is known to say more than its proof, it notes what is unproven. `verify` prints that, gives `valid: false`, and exits 3. This covers the lists of wordings 1 to 3, the holder in 1 and 2, and the abuse contact in 1. Refusing old wordings was rejected, since saved answers must open. Answering again in the new wording cannot work, since it asks queries that the old proof lacks.

**Test.** `TestAnOldWordingIsNotVouchedForBeyondItsProof`, `TestAListInAnOldWordingIsNotCalledComplete`.
