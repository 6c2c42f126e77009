# A mirror that withheld a round's first tile kept the replicas unasked

**Found by** a model acting as tester of the operator's tools.

**How it showed.** That tile also had the last saved entries. `recover` reported a fork that did not exist, and never asked the live replica that held the round.

**Cause.** The saved checkpoint could not be linked to the head, so it passed for another branch, and no history seemed to be lacking.

**Fix.** That of [the ruling that dropped a saved sale](offered-ruling-drops-a-saved-sale.md): such a head counts as not held.

**Test.** `TestAMirrorThatHidesWhereTheSavedLogEndsDoesNotKeepTheReplicasUnasked` in `internal/recovery`.
