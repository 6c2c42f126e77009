# Settling one change dropped the note of a later one

**Found by** a model acting as tester of the client.

**How it showed.** Two commands ended unknown, and were run again in order. The second was logged twice.

**Cause.** A saved change dropped every note about the same numbers, whatever its stamp.

**Fix.** It drops a note only if its own stamp is higher, or it was not in doubt and was logged after that note's stamp.

**Test.** `TestOnlyALaterChangeEndsANote`.
