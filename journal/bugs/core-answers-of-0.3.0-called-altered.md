# `verify` called true RDAP and WHOIS answers of 0.3.0 altered

**Found by** a model acting as tester of the core.

**How it showed.** An answer that 0.3.0 gave at a checkpoint whose cosignatures differed in their second failed as altered.

**Cause.** The date is part of the wording. Release 0.3.0 took it from the newest witnesses among whom one must be honest, and 0.4.0 from the newest quorum.
The verifier wrote version 1 again with the new date. In the pinned answers all cosignatures had one time.

**Fix.** Version 1 is written again with its own date. The quorum's date is the one that is reported as proven.

**Test.** `TestTheDateThatVersion1ShowsIsNoAlterationAndIsNotBelieved`, on answers that 0.3.0's program gave.
