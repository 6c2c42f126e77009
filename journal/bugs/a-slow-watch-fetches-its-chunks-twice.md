# A watch on a slow link fetched much of the log twice

**Found by** a model that read why the tail took more bytes than the log stores.

**How it showed.** At 15 Mbit/s a watch pulled 451 MB for entries that are stored in 345.

**Cause.** It asked for four chunks at once, and gave each 10 s whatever the link. Those that ran out of time came again as tiles. It also pulled hints that it never used.

**Fix.** It measures the link, as a trustee's check does, and asks for no hints.

**Test.** `TestChunksCrossANarrowLinkOnceAndWithoutTheirHints`, seen failing.
