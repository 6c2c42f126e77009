# An outage was reported as a lost import

**Found by** a model tester of the work that became 0.18.0, as `ops2-outage-in-the-import-names-no-mirror`.

**How it showed.** With the mirrors out of reach early in an audit, the refusal named none of them, and ended with giving the entries up.

**Cause.** Unread sources replaced the way on only if it offered something to give up, and that for an import offers that only in words.

**Fix.** They replace it for any missing entries.

**Test.** `TestNoRefusalOffersToGiveUpAPartOfTheImport`.
