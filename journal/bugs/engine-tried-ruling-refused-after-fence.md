# A ruling that had once been tried was refused after the fence

**Found by** a model acting as tester of the rules.

**How it showed.** An audit found a ruling usable. A forgery that it revives was then logged, and `recover` fenced before it saw that.

**Cause.** `ruling-tried.json` named the ruling and not the head.

**Fix.** That file is gone, and [the log is always read](incident-keys-at-hand-fence-before-reading.md) before the fence.

**Test.** `TestWhatTheLogRulesOutIsRefusedBeforeTheFence`, seen failing. It replaces a test that demanded the shortcut.

**Cost.** Each run under a ruling before the fence loads the progress and audits the new entries.
