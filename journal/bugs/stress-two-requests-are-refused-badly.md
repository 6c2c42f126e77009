# Two oversized requests are refused badly (open)

**Found by** a model acting as tester of stress and overload in 0.11.0, as two leads. Tests showed both before 0.14.0.

**How it shows.** Headers that announce a body of 1 GiB get `100 Continue`, and the refusal comes only with the body. An IRR query that overfills the buffer closes the connection, with no reply and no line in the log.

**Cause.** Nothing checks the length before the HTTP server invites the body. The IRR dialect ends at any error in reading.

**Untried.** The first needs a check of the headers.

**Fix of the second.** The follower logs the query's start and the limit, at most once in 10 s. It still sends no reply, since `bgpq4` prints an empty filter after an error reply.

**Test.** `TestKnownIssueAnOversizedBodyIsInvitedBeforeItIsRefused`, `TestALongQueryIsLoggedAndNotAnswered`.
