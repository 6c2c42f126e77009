# A true dispute was refused in a second incident

**Found by** a model acting as tester (`rulings2-dispute-of-a-certified-theft-is-refused`).

**How it showed.** A victim called a key stolen that an earlier recovery had certified, and disowned a sale which that had excepted. `rule --accept` exited 1, and blamed a file that did not exist.

**Cause.** The dispute added the certified theft to the draft, and `CheckIsNew` refused that addition.

**Caused by a fix?** Yes, by 93cea305, which added the check.

**Fix.** A claimed theft that a certified one covers is left out, with a caution. What the dispute disowns, and still stands, is voided by name.

**Test.** `TestADisputeOfACertifiedTheftVoidsWhatThatExcepted`.
