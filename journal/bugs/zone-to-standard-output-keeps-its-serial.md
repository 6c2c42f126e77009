# A zone with new name servers kept its serial if it went to standard output

**Found by** a model acting as tester of 0.14.0 against outside programs.

**How it showed.** Two exports at one checkpoint with different `--zone-ns` had one serial, so secondaries would not fetch the second.

**Cause.** The name servers are not in the log. Only the file that is replaced shows that they changed.

**Fix.** `export --zone` needs `--out`. A serial from the clock was rejected: a stale source's export would then replace a newer zone at the secondaries.

**Test.** `TestAnExportOverAZoneRaisesItsSerialForNewNameServers` has the refusal, seen failing.

**Left.** An export to a new file cannot be told from a first export, so `--out` must name the earlier file.
