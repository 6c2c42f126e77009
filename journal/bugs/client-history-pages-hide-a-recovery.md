# A history with pages of two epochs showed a voided theft as kept

**Found by** a model acting as tester of the client.

**How it showed.** A page saved before a recovery, put in front of one from after it, verified at the later checkpoint.

**Cause.** Each page was judged at its own epoch, and the whole took the last page's checkpoint.

**Fix.** When a recovery lies between pages, the earlier entries become unknown, or the file is refused if entries were given up. Refusing all such files would have broken honest ones that are already saved. A client starts again, and a listing that has printed a part fails. That an entry can be deleted from a saved history remains: completeness is not proven.

**Test.** `TestAPageFromBeforeARecoveryDoesNotPassForOneAfterIt`.
