# A full record had no room for a sync's marker

**Found by** a model acting as tester of the fixes to the clients.

**How it showed.** An edit to a record within a few bytes of 32 KiB ended as unknown. Each later sync from that memory saved its rows and exited 2, since the marker was refused for its size. Release 0.5.0 exits 0, and lets the late edit land.

**Cause.** A removed field keeps a row in the record's table.

**Fix.** Under [version 7](../rules-7.md#3-markers), a marker on whole pieces passes every limit, and `record sync` marks whole pieces. A registry has the bug until it adopts that.

**A first attempt** found no fix. The status is true: the late edit may still change what the run keeps. A marker with no new row must write a value that was only read, which [can launder a forgery](restore-signs-a-forged-field.md).
A sync whose file gives that record's fields ends it. Guarding was kept, since the bug that it mends loses data silently.

**A second attempt** looked for another guard, on a record of exactly 32,768 bytes. The leader refused a marker with a name of one letter. It refused an edit that writes a field's present value too, since the field then gets a stamp of its own.
An edit of no field is malformed. A removal was saved, so a late edit can still land there. Every edit that keeps the values grows the table, and a creation signs all that was only read. So no client can guard such a record, and a file that gives its fields ends the issue only if their stamps fit.
The leader could keep room for a marker, but only by refusing records that the documented limit allows. To let a marker pass the limit takes a new version of the rules, since the audit would call it irregular.

**A third attempt** built that: "Try letting a sync's marker pass a record's limit", which was reverted. The sync then succeeded, but `rules.Irregular` called each marker `too-large`.
The monitor would raise an alarm over an honest member's sync, and each released verifier would agree with it. So no fix is possible under version 4 of the rules.

**Test.** `TestAFullRecordTakesAMarker`, and `TestOnlyAMarkerPassesTheLimitOfAFullRecord`, which shows both versions.
