# WHOIS queries that waited for a turn each held a full-size buffer

**Found by** a model acting as tester of floods and limits.

**How it showed.** 3,000 connections that asked for long pages took a replica past 1 GiB in 9 s.

**Cause.** A query took its buffer from a pool before it waited, and the pool kept buffers of any size.

**Fix.** `Server.Answer` takes and charges the buffer, in the turn, for both WHOIS and RDAP. Neither that pool nor the pool of proofs keeps a buffer of over 32 KiB. A refusal at the API drops the buffer of the reply that it replaces.

**Tests.** `TestALargeReplysBufferIsNotHandedOn` in `internal/server`.

**Cost.** Answers of over 32 KiB make garbage.
