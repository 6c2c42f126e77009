# A key that the trustees gave could not dispute once its contact was edited

**Found by** a model acting as tester of transfers, orders and disputes.

**How it showed.** The file was refused, even with `--accept`.

**Cause.** An ordered key was known only by its contact's last write.

**Fix.** The log is read for the change that made the key a contact. The contact's floor will not do, since a signer chooses its stamp.

**Test.** `TestAKeyThatTheTrusteesGaveDisputesAfterItsContactChanges`.

**Cost.** For such a key the log is searched to its end.
