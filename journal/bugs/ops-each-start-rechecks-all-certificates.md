# Each start checked every certificate many times

**Found by** a model acting as tester of the operators' tools.

**How it showed.** After a dozen recoveries with 40 witnesses, a restart took 15 s of processor time.

**Cause.** The stored certificate was parsed, verified and written out again for each peer's copy, and so was each copy, though all had the same bytes.

**Fix.** `check` remembers the last file that passed, under the same chain. A peer's copy that proves no more than an earlier one is not compared with the disk.

**Test.** `TestTheSameCertificateIsVerifiedOnce`.

**Cost.** One certificate stays in memory. Each is still checked once at a start, with all its records.

Skipping the signatures of records that the trust file has gained nothing, and would have passed a certificate whose records were stripped of them. Remembering only the verdict left 7 s, since parsing costs as much.
