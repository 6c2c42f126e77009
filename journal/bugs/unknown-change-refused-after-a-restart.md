# The Go client called a saved change refused, after a restart or beside another call

**Found by** a model acting as tester of the clients, from reading. A model acting as fixer showed it in Go tests.

**How it showed.** A program stored the `Change` of an `UnknownError`, and submitted it from a new client. A replica's refusal came back as a `RefusedError`, although the change was saved.
So it did when one client had two calls with the same change, and the second was refused while the first was on its way.

**Cause.** The doubt was kept only in the client, and only from when a call ended.

**Fix.** The error carries a copy of the change with `InDoubt` set. A refusal waits for an earlier call with the same change, and stands only if that is refused too (`client/overlap.go`).

**Cost.** Such a refusal comes as late as the earlier call's outcome, within its own timeout.

**Test.** `TestTheChangeOfAnUnknownOutcomeStaysInDoubtAfterARestart` and `TestARefusalWaitsForAnEarlierCallWithTheSameChange`.
