# A proxy's error in JSON made a saved change "refused"

**Found by** a model acting as tester of the client.

**How it showed.** After a 504 with a `code`, the command exited 2. Run again, it made a second change.

**Cause.** Any JSON with a `code` passed for a replica's own error, which changes nothing.

**Fix.** Only a code of the API with its own HTTP status does. Server and client share one table.

**Test.** `TestProxysErrorInJSONIsNoRefusal`.
