# Witnesses that always took over 2 s blinded the monitor

**Found by** a model reading the code for fixed time limits.

**How it showed.** With every witness answering after 2.5 s, the monitor said that no quorum answered, and never checked a new entry.
A source that took over 5 s to open never counted as showing a fresh checkpoint, so the monitor warned of a stopped registry for ever.

**Cause.** Each turn's survey had a fixed limit, as had the one after an audit that missed entries, and each look at the sources. Every try began from nothing.

**Fix.** A survey's limit doubles when it runs out, up to 30 s, and shrinks once answers are quick. Each source is watched by itself, and a late call stays open.
The cost: while the witnesses are down, turns lengthen, so entries that were withheld before the outage can take up to a minute to raise their alarm.

**Test.** `TestWitnessesThatAlwaysAnswerSlowlyDoNotBlindTheMonitor` in `internal/recovery`, and `TestASourceThatIsAlwaysSlowStillShowsItsCheckpoint` in `internal/audit`.
