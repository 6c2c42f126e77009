# `explain --rule` showed a ruling's effect on other evidence than the audit's

**Found by** a model reviewing the code. The manual mentioned part of it.

**How it showed.** After `audit --skip-mirror NAME --receipt FILE --irregular void`, each step of a ruling read the skipped mirror, went without the receipt, and let the irregular changes stand.
It then replaced the audit's findings with those.

**Cause.** `explain` built its audit from the findings, which kept only the sources.

**Fix.** The findings keep the rest under `inputs`. Receipts are kept whole, since they can change the head, and their files may be gone by then.

**Test.** `TestARulingIsTriedOnTheEvidenceOfTheAudit` in `internal/e2e/irregular`.
