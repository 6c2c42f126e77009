# A mirror with a full disk served documents to keys that a recovery had retired

**Found by** a model acting as tester (`ops-full-mirror-keeps-serving-stolen-keys`).

**How it showed.** 15 s after the new replicas served, the old log key and the old operator's key still copied its documents.

**Cause.** A verified record that could not be written was dropped. The mailbox, and keys that an upkeep retires, had the same fault. So had a mirror that was down during the recovery, until the witnesses had answered.

**Fix.** The store keeps the [newest chain](../whose-keys-count.md) in memory, shows it to those who ask, and cosigns nothing more in the closed epoch. After a start, signed calls get 503 until a quorum of witnesses has answered.

**Test.** `TestNoRetiredKeyCountsAtAMirror`, `TestMailboxOfAMirrorThatCannotStoreARecoveryRefusesTheOldOperator`.

**Cost.** A mirror that starts while no quorum of witnesses answers gives nobody a document. Nor does one that starts with a full disk and has a fence or a record to store. Its directory still serves as a source.
