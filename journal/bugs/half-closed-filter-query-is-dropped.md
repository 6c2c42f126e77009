# A filter query on a half-closed connection was dropped under load

**Found by** a model acting as tester of 0.12.0's clients, by [reading](../leads-0.13.md).

**How it showed.** A client that had stopped sending, as `nc -N` does, got no reply if its query waited 10 s for a turn.

**Cause.** `hasEnded` took the end of the input for the end of the connection.

**Fix.** Only a broken connection, or one that the server has closed, ends the wait.

**Test.** `TestAQueryThatMissesATurnIsAnsweredOnAHalfClosedConnection`.

**Cost.** A client that has gone looks the same, so its query is now worked out, in its own address's turn.
