# Trustees who held the lost entries said so only once writes were stopped

**Found by** a model acting as tester of the fixes to the fence and to trustees' checks (`board2-trustees-copy-refutes-a-hole-only-after-the-fence`).

**How it showed.** Every mirror had lost some entries, and three trustees had them from a sitting. They were ready, signed the fence, and then found the record WRONG, with no way on named.

**Cause.** Only the record's check compared what is given up with what the machine can read.

**Did a fix cause it?** No. 0.18.0 does the same.

**Fix.** The check before the fence names the given-up entries that it has read: on the fence's screen, in the commander's roll, and in `trustee check --wait`. It says to give the commander the trustee's copy as a `--source`, and so does the record's refusal. With that source, the find's recovery finished and lost nothing.

It does not refuse the fence. A ruling may name a wider span than is lost, and only the commander knows which entries it lacks.

**Tests.** `TestTrusteesWhoHoldTheLostEntriesSaySoBeforeTheFence`, in `internal/e2e/board`.

**Cost.** A ruling that names a wider span than is lost gets the warning too.
