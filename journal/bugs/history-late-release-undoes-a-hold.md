# A release that had failed arrived late, and undid a confirmed hold

**Found by** a model acting as tester, with a record of clients' requests.

**How it showed.** A replica's link to the leader was silent for 5 s. `operator release` failed, `operator hold` then succeeded at the leader, and the link mended. The hold was gone, and nothing was logged.

**Cause.** Editions ordered what leaders offer to the witnesses. Nothing ordered what operators ask of a leader, which ran whatever arrived.

**Fix.** A command first takes a numbered ticket from the leader, and sends it along. The leader refuses a request if a later ticket has had something else done to the same pause or hold. A ticket of another leader or epoch has expired, and only a command that still runs can take a new one. So nothing is stored, and no clock matters. An edit that is in force and unconfirmed is now logged.

**Tests.** `TestLateRequestUndoesNoLaterCommand` in `internal/replica`, the seeded `TestNoLateRequestUndoesALaterConfirmedOne` in `holds`, and the drill's fault `late-request`. All three fail with the check of tickets taken out.

**Cost.** One more round trip for each command. A request has no ticket, and so no guard, if the program, the replica that it calls or the leader is of 0.11.0.

**Not taken.** Naming the list's edition: it moves with every election and with edits to other things, and does not move for an edit that is unconfirmed.
