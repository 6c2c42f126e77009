# With no mirrors, a recovery could not finish its report on a document that was gone

**Found by** a model that tested the core under faults, in 0.13.0.

**How it showed.** `recover` exited 6 on every run, and blamed each old replica for a 403, although the audit had just read them.

**Cause.** With no mirrors, the last check of documents used the new log key, which old replicas refuse. That once showed what the new replicas could not fetch. The seed has since been given all of those.

**Fix.** With no mirrors, the check keeps the key of `--document-key`.

**Cost.** If the record drops that key, the new epoch's nodes refuse it. They hold only what the seed does, but a missing document then counts as unread until the run is given a trustee's key.

**Test.** `TestWithNoMirrorsADocumentThatTheOldReplicasLackIsMissingAndNotUnread`.
