# Documents that no entry names got a recovery refused as `no-quorum`

**Found by** a model acting as tester of the mirrors.

**How it showed.** With padding at both honest mirrors, one of them a round behind and the third stalling, every run gave up after 30 s and blamed the healthy mirror.

**Cause.** The recovery looks for a lagging mirror's documents before it sends the entries, and spent 15 s on each padded mirror. The cause is that of [the hidden evidence](escrow-padded-packs-hide-evidence.md).

**Fix.** The same: a range has only named documents, so an honest mirror answers at once.

**Tests.** `TestPaddingIsNotSentBeforeEvidence`.

**Cost.** None beyond that fix's. A stalling mirror can still hold the search up for 15 s, once a minute, if no honest one has a document.
