# A complete archive kept files of its sources open

**Found** on 0.17.0 by a model that sampled every node through [an hour at the peak](../an-hour-at-the-peak.md).

**How it showed.** A node that had started from a recovery's seed held a tail of each source directory open until it restarted. That was six deleted files and 31 MiB, and would keep a disk of evidence from being unmounted.

**Cause.** The directories were opened once, and kept for the life of the archive.

**Fix.** They are let go when the archive has all that it needs, and opened again only if it lacks something. The collector closes the files, which an idle server does within two minutes.

**Test.** `TestACompleteArchiveKeepsNoFileOfItsSourcesOpen`, seen failing.
