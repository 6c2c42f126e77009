# Erased personal data came back when seeded mirrors replaced all the old ones

**Found by** a model acting as tester of the fixes to documents. In 0.11.0? Yes.

**How it showed.** The trustees erased the data at every mirror. An upkeep moved to three new mirrors, seeded from an older backup. All three kept and served it.

**Cause.** A mirror took the trustees' statements only from mirrors of the newest epoch.

**Fix.** It also asks those that the newest record dropped.

**Tests.** `TestMirrorAsksThoseThatItReplacedForStatements`, with `TestMirrorThatLostAStatementTakesItFromAPeer`.

**Cost.** A request a minute to each dropped mirror, until the next epoch. One of them must stay up for a minute after a new mirror has caught up, or else the next draft lists the erasure again.
