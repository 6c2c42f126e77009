# No trustee could check a record whose head needed a receipt

**Found by** a model that tested the operator's tools, in 0.13.0.

**How it showed.** Every copy had lost one entry, and `recover --receipt` drafted a record that lost nothing. Each `trustee check` then failed, with writes stopped.

**Cause.** Only `audit` and `recover` took receipts, and nothing holds what a receipt supplied until the seed is written, after the signatures.

**Fix.** The three commands share one `--receipt` flag. The commands that `recover` prints for the trustees have its receipts, and a check that lacks entries names the flag.

A second tester met the same failure when only the `copy` in the recovery's directory had the entry. The check now names that too (`TestATrusteeIsToldOfTheCopyInTheRecoverysDirectory`).

**Cost.** A waiting check reads receipts only as it starts, so one that turns up later takes a restart, which resumes from `--dir`.

**Test.** `TestATrusteeCanCheckARecordThatNeededAReceipt`, seen failing.
