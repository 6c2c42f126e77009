# With the operator's key, `recover` exited 6 for ever over a missing document

**Found by** a model tester of release 0.17.0, as `core-recover-never-ends-with-operators-key`.

**How it showed.** One document was on no node, and an old replica's URL was a source. Each run called the document unread, and said to wait for sources that were up.

**Cause.** After the opening, the recovery chose one key for all sources. Mirrors refuse the dropped operator's key, and old replicas the new log key.

**Fix.** A source that refuses one of the two is asked with the other. To choose by URL would not do, since a new replica may have an old one's. A document that only an old replica holds is now read too.

**Test.** `TestARecoveryWithTheOperatorsKeyEndsThoughADocumentIsNowhere`, seen failing.

**Cost.** One refused request before each that an old replica answers.
