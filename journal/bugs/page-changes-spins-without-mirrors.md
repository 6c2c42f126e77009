# Changes spun for minutes when nodes were silent

**Found by** a model tester, in Chromium on 0.17.0: row W17 of the page's faults.

**How it showed.** With the mirrors paused it took over 200 s. With the replicas paused it took 81 s, and a dispute failed.

**Cause.** Each step waited out its own limit, several times. A dispute looked every entry up at a replica.

**Fix.** The page first waits 15 s for any mirror, and 5 s for a replica, and tells the watch if those are silent. A dispute falls back on the entries that the list has proven, and is byte for byte the same. With the replicas paused the list now took 15 s, and the dispute 15 s. Mirrors that fall silent during a read still cost the watch's own retries.

**Test.** `TestChangesAndADisputeNeedOnlyTheMirrorsAndSayIfThoseAreSilent`.
