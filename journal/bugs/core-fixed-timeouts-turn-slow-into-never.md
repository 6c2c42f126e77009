# Several fixed timeouts failed every time against a node that was only slow

**Found by** a model reading the code, with no script: the lead model found those of the rules, dropped rounds, the certificate and the export, and the model that fixed them found the rest.

**How it showed.** Each test below failed in the way that its row says.

| Limit | What never happened | Fix | Test |
|---|---|---|---|
| 2 s for all replicas in turn to say which rules they know | New rules were adopted | All are asked at once, for the 20 s of any operator's call | `TestSlowReplicaIsHeardOnWhetherItKnowsTheRules` |
| 2 s for a replica's dropped rounds, and at most 20 s for a lost round from a log | A large round was taken back over a narrow link | The try still ends, but its calls stay open for the next (`outlast.Kept`) | `TestLostRoundThatOutlastsATryIsTakenAtTheNext` |
| 2 s for a recovery to hand over its certificate | The certificate was served, until someone published it by hand | It waits for a quorum of mirrors, and 2 s more | `TestMirrorsThatAreAllSlowStillGetTheCertificate` |
| 5 s for an export's survey, and 3 s to open its copies | An export ran without `--source` | It asks again patiently if haste was not enough | `TestAnExportWaitsForNodesThatAreAllSlow`, `TestAnExportWaitsForTheOnlyNodeThatHasTheEntries` |
| 15 s for a tile in a read or a repair | Large entries were repaired over a narrow link | Each peer's limit doubles when it runs out. Catch-ups had such a limit of their own, and now share this one | `TestTileThatAlwaysTakesLongIsReadInTheEnd` |
| 30 s for a document, record or certificate | 4 MiB crossed a link of under 1.1 Mbit/s | A reply earns a second for each 16 KiB. Verdicts, which needed 256 KiB, share that rule | `TestReplyThatKeepsArrivingIsNotCutOff` |

The export's 5 s for the cosigners is gone too, with no test of its own: that question ends at a quorum, and has its own limit.

**Cause.** Each limit was meant to pass over a silent node, and also applied when no other node would do.

**Cost.** Where the node is in fact silent and needed, the failure takes longer to report: 20 s for the rules and the cosigners, and about 15 to 30 s for a certificate,
verdicts or an export. A liar that trickles can hold one request for longer. [Timeouts](../timeouts.md) lists every limit, and those that remain.
