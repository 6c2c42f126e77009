# A mirror that started empty did not log that its archive is complete

**Found by** a model acting as tester of disks and restores.

**How it showed.** A new mirror had every entry and document, and an upkeep's last step waited for its line until the daily check.

**Cause.** The check at the start found no segment, and the feed asked for another only if documents were spared.

**Fix.** A mirror that starts with an empty log expects entries, and checks them at its first cosignature.

**Tests.** `TestMirrorThatStartsEmptyBecomesComplete`.

**Cost.** One check of the archive.
