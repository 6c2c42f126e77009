# Two oversized requests are refused badly

**Found by** a model acting as tester of stress and overload in 0.11.0, as two leads. Tests showed both before 0.14.0.

**How it shows.** Headers that announce a body of 1 GiB get `100 Continue`, and the refusal comes only with the body. An IRR query that overfills the buffer closes the connection, with no reply and no line in the log.

**Cause.** Nothing checks the length before the HTTP server invites the body. The IRR dialect ends at any error in reading.

**Fix of the first.** Since 0.15.0, a length past the largest request gets `413` in place of the invitation.

**Fix of the second.** The follower logs the query's start and the limit, at most once in 10 s. It still sends no reply, since `bgpq4` prints an empty filter after an error reply.

**Test.** `TestAnOversizedBodyIsRefusedBeforeItIsInvited`, `TestALongQueryIsLoggedAndNotAnswered`.
