# A stopping leader left requests with no reply

**Found by** the outside checker, as `not-drained`, in two recorded runs that models made while they fixed other bugs. A model reproducing known issues saw the same closed connections.

**How it showed.** A change sent 160 ms before the leader's SIGTERM ended as unknown, when the connection closed 1.3 s after it.

**Cause.** A change that the stopping leader had not admitted waited up to 2 s for the next leader, though its replica had left Raft. The server gives requests 1 s, and the process then exits.
The first guess was that admitted changes were dropped, but in 24 stops none of the failed changes was in the log. The recorded runs were not repeated, so that this was their cause is inferred from the times.

**Fix.** A replica that has left Raft waits for no leader, so the change is refused with `retry`. Ending the request's context instead could have made a saved change unknown.

**Test.** `TestStoppingLeaderRefusesAChangeThatItNeverAdmitted`.
