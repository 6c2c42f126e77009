# A change on a connection past the limit ended as unknown

**Found by** the outside recorder, in the check of 0.9.0.

**How it showed.** A flood from one address had its connections reset, and 1,245 changes were unknown though none had been taken.

**Cause.** The listener closed such a connection, and a sender cannot tell that from a replica that died with its change.

**Fix.** In plain HTTP it gets 429 first, and stays open for up to 2 s. Past an eighth more connections, the reply is written and the connection closed at once, and a reset may then overtake it.

**Tests.** `TestAChangePastTheLimitOnConnectionsIsRefused` in `internal/server`.
