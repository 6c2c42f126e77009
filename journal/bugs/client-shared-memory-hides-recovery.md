# A running client was not told of a recovery that another process met first

**Found by** a model acting as tester of the client.

**How it showed.** With a shared memory directory, `Notify` was never called.

**Cause.** A head that was adopted from the disk was not announced.

**Fix.** One function adopts stored heads, and announces once the lock is released. It has no proof that the client's last checkpoint was kept, and says so if the record gives something up.

**Test.** `TestClientHearsOfARecoveryThatAnotherProcessMetFirst`.
