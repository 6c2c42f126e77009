# A private port waited for a trickling body without limit

**Found by** a model acting as tester of floods and limits.

**How it showed.** Requests that sent a byte every 20 s were still open after 140 s.

**Cause.** The port limited only the time for a header, and counted requests only for each connection.

**Fix.** One wrapper around all of a replica's private routes gives a body a minute, and a second more for each 16 KiB. A key may have 32,768 requests open on all of its connections.

**Tests.** `TestAPrivatePortEndsATrickleButNotASlowLink` in `internal/peer`.

**Cost.** None on a link of 16 KiB a second.

**Left.** A reply that its caller does not read has no deadline there. A replay worker's port, which admits only known keys, is unchanged.
