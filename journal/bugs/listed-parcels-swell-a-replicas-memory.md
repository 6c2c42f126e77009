# Small parcels from a replica's key took another replica past twice its memory limit

**Found by** a model acting as tester of the listed issues, as `listed-parcels-swell-a-replicas-memory`.

**How it showed.** 900 connections posted parcels of 256 KiB, each with 262,144 empty documents. Under `GOMEMLIMIT=512MiB` the replica went from 55 to 1,679 MiB.

**Cause.** An empty document is sent as one byte and was parsed to 24. A parsed parcel was charged only at a leader in the right term, and only until it was decided. Its reply could then stay unread for ever.

**Fix.** The parser keeps no document after the first that is too short, since that one decides the change. Each key's parcels are charged from their parsing until their replies are written, and past 320 MiB it gets a 429.
Every reply of a replica's private port is broken off if its reader holds up one write for five minutes, and a second more for each 16 KiB.

**Not chosen.** To refuse a parcel with an empty document. An honest replica passes on what its clients send, so one client could have put its neighbours' changes in doubt.
To set a deadline around each write: under HTTP/2 that is two messages to the connection's goroutine, so the port keeps a timer of its own.

**Tests.** `TestAParsedParcelKeepsOnlyTheDocumentsThatDecideItsChange`, `TestParcelsWhoseRepliesAreUnreadFillOnlyTheirSendersRoom` and `TestAPrivatePortEndsAnUnreadReplyButNotASlowOrQuietOne`.
`BenchmarkReadParcel` allocates 0.64 MB for such a parcel, in place of 6.9. `FuzzReadParcel` now allows a shorter encoding of a parcel whose documents were cut, and of no other.

**Cost.** `BenchmarkSmallCall` took 78, 81 and 98 µs, against 73 and 75 before, on a busy machine. If the deadline for a reply's last bytes is set just after its stream has closed, its timer lasts the five minutes.

**Left.** A key can still flood the port with connections and calls, which is a [limit](../../docs/limits.md).
