# A sale that was logged after its expiry was certified, and never listed

**Found by** a model reproducing known issues.

**How it showed.** A sale lapsed while the log was idle, and the log key logged it 10 s late. After 260 more rounds, no audit listed it.

**Cause.** `firstSeen` gave up when a witness had more than one page of later checkpoints, and its zero time was taken for "not lapsed".

**Fix.** That second search is gone. A transfer is cleared only if an honest witness is shown to have seen it before its expiry. If too few
witnesses hold it, it is counted as undated. The cost: witnesses thin old checkpoints, so a late audit can list a sale that was logged up to an hour before its
expiry. Nothing retained tells that from a late one. Such a change is always doubtful, so no flag voids it.

The other cases of this known issue were read again, and are limits that `docs/limits.md` and `docs/irregular.md` state: the log cannot show which of two holders with one handle
is innocent, and an audit says when it leaves seals unchecked.

**Test.** `TestASaleThatLapsedLongBeforeTheAuditIsListed` in `internal/e2e/irregular`.
