# `record create` replaced another customer's values

**Found by** a model tester of release 0.17.0, as `clients-record-create-overwrites-another-customer`.

**How it showed.** A creation with the same fields as the record that was there exited 0. Several creations at once, with one key, made a mixed record.

**Cause.** Only fields that would vanish counted as lost. The leader lets one key's changes follow each other unseen.

**Fix.** A value that differs counts too. Creations of one record or contact from one memory take turns.

**Test.** `slips.txtar` and `colleague.txtar`.

**The fix caused a bug,** which an older test caught before the release: a holder could stop a signed order by an edit. Orders are exempt once signed.
