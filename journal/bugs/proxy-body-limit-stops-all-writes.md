# Behind nginx's defaults, one document over 1 MiB stops all writes

**Found by** a model acting as tester of the core.

**How it shows.** The proxies before the mirrors answer 413 to `/add-documents`. The round cannot be dropped, so writes stop until the proxies are changed. Nothing saved is lost, and `cadastre status` shows the 413.

**Cause.** A leader sends requests of 4 MiB and more, and cannot make them small enough.

**Open.** [TLS](../../docs/tls.md#serve-with-tls) says what a proxy must let through, which is no fix: the tester's script still fails with those defaults. These were weighed, and none was built:

- Smaller requests after a 413. An upload resumes only between documents, and between packages of entries. The case that was found is one document of 1.2 MiB, and one may have 4 MiB. tlog-mirror proves a package of 256 entries at once, and that may have 16 MiB. So any member could still stop writes.
- Documents and packages in parts. A mirror would have to keep, bound and expire parts that it cannot yet check. That is a new protocol, a departure from tlog-mirror, and of no use until the mirrors are upgraded.
- Dropping the round. Witnesses have cosigned it, and would sign nothing more in that epoch.

**Test.** `TestKnownIssueAProxysBodyLimitKeepsALargeDocumentFromAMirror`.
