# `watch` flagged the changes of a contact that a replacement had spared

**Found by** a model acting as tester of version 4 of the rules.

**How it showed.** The trustees drafted a replacement of a holder's contacts, then an order that added a key, and submitted the second first. The rules spare that key, but its changes were printed as `foreign`.

**Cause.** The watch's own copy of the rules removed every key at a replacement, whatever its stamp.

**Fix.** That of [lead-watch-revives-removed-key](lead-watch-revives-removed-key.md), which has the same cause: the watch runs `rules.ApplyUpper`. The test was written after that fix.

**Test.** `TestAKeyThatAReplacementSparesStaysTheHoldersOwn`.
