# One more trustee's signature left a recovery refused for ever

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The disk filled after the opening was cosigned. A fourth trustee then signed `record`, and every later run was
refused by all cosigners.

**Cause.** A record's signatures are part of the log but not of its digest, and the opening was built again from whatever the file
held.

**Fix.** The record is saved as `record.final` once it has its quorum, before any cosigner sees it, and later runs take their
signatures from there. If that file is lost, they take those of the record that the cosigners have. It costs one flush.

**Test.** `TestALateSignatureDoesNotChangeTheOpeningThatWasCosigned`.
