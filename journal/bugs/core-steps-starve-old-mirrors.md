# A mirror of 0.4.0 was fed only the first step of a package's documents

**Found by** a model acting as tester of the fixes to nodes. No release had it.

**How it showed.** A recovery replaced the mirrors with new ones of 0.4.0, and exited 0. Of 40 MiB of evidence each held 8.

**Cause.** [Feeding in steps](core-lagging-mirror-is-fed-for-ever.md) counted on a 424 from a mirror that ignores `?until=N`. But a mirror does not ask for the documents of saved entries. It took the whole package, and the rest were never sent.

**Fix.** Before each step the pusher calls `/takes-until`. A mirror that refuses gets all the documents before their entries. Sending the rest afterwards was rejected, since a crash in between would lose them. It costs a round trip for each 9 MiB.

**Test.** `TestMirrorThatTakesOnlyWholePackagesIsStillFed`, now with saved entries too.
