# Behind nginx's defaults, one document over 1 MiB stopped all writes

**Found by** a model acting as tester of the core.

**How it showed.** The proxies before the mirrors answered 413 to `/add-documents`. The round could not be dropped, so writes stopped until the proxies were changed. `cadastre status` showed the 413.

**Cause.** No page said what a proxy must let through.

**Fix.** [TLS](../../docs/tls.md#serve-with-tls) now does. The programs are unchanged, and the tester's script still fails with those defaults.
A leader cannot adapt: a document may have 4 MiB and goes whole, and tlog-mirror proves 256 entries at once, which may have 16 MiB.

**Test.** None.
