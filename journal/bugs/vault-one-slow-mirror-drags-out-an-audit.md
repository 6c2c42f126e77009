# With one mirror down, a slow one set the pace of an audit

**Found by** a model acting as tester of the fixes to erasures, backups and audits.

**How it showed.** A mirror took 12 s for each probe. A plain audit of four chunks took 106 s, against 10 s in 0.12.0, and the time grew with the log.

**Cause.** [An earlier fix](own-copy-rests-on-one-nodes-word.md) sought a second node's word on every chunk, without limit. It added a third node to the test that would have shown this.

**Fix.** The slowest node gives second opinions only for 5 s, and ten times what the other's probes took. The audit says how many entries rest on one node's word. While three answer, two are still asked about all.

**Test.** `TestSlowNodesDoNotDragOutTheSearchForWhatIsOnlyKept` has its case of two nodes again, seen failing.

**Cost.** If only two nodes answer, a quick liar can hide a loss in the part of a long log that the other is not asked about.
