# A split record's pieces were read from memory that the next proof reuses

**Found by** CI, in `TestHoldingsCannotMakeOneHugePage`. No release had it.

**How it showed.** A verified answer changed after it was returned.

**Cause.** [A fix to WHOIS](whois-M-too-long-at-split-records.md) kept each record's stored bytes in the answer, to decode its other pieces later. In a verified answer those lie in a pooled reader,
which the next proof overwrites, on any goroutine. So a check of a WHOIS list could have gone by another proof's bytes.

**Fix.** The pieces of an extent are decoded with the answer. Nothing else in an answer points into the proof.

**Cost.** Verifying one piece of a split record decodes the others too.

**Test.** `TestASplitRecordsPiecesOutliveTheNextProof`.
