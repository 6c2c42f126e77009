# `backup` signed requests for a URL that the trust file had dropped

**Found by** a model acting as tester of the operator's tools.

**How it showed.** An impostor at a dropped mirror's URL showed an old checkpoint, relayed the backup's signed requests to a present mirror, and read every document.

**Cause.** The backup asked whether the URL was listed in the epoch of the checkpoint that the source showed. A node on an old disk likewise signed for that epoch's peers.

**Fix.** An archive goes by the newest record that it or its trust file has, through [one rule](ops-unsigned-address-gets-documents.md). Requests to a dropped mirror name it, as a recovery's opening now does too.

**Tests.** `TestNothingIsSignedForAURLThatTheTrustFileHasDropped`.

**Cost.** None.
