# A member who relied on a false seal lost the drafts in its notice

**Found by** a model reproducing known issues.

**How it showed.** The member's record, made under a false seal, was `unauthorized`. `notices` then offered no draft of its unrelated allocation, which fell with the registrar's stolen key.

**Cause.** [The doubt that a false seal casts](known-k14-honest-change-called-a-forgery.md) was known only to the report. The notices took every signer of an `unauthorized` change for a forger.

**Fix.** The findings decide that doubt, for both. For the notices it also covers a voided change that would have had such a fault.

**Test.** `TestAMemberWhoReliedOnAFalseSealStillGetsItsDrafts`.
