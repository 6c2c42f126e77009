# More limits failed every time on a link that was only slow

**Found by** a model, in a review of [every timeout](../timeouts.md). Each test below failed in the way that its row says.

| Limit | What never happened | Fix | Test |
|---|---|---|---|
| 16 KiB/s for each reply | Four peers sent one document over 32 KiB/s, and each cut the others off | Replies that are asked for at once must keep that rate together | `TestPeersThatShareALinkDoNotCutEachOtherOff` |
| 256 KiB in 8 s within one document | Eight streams, as in a backup, brought large documents over 100 kB/s | A `Finder`'s streams must bring that together, and each 16 KiB | `TestStreamsThatShareASlowLinkAreNoStall` |
| 15 s for a tile of a backup's opening | A backup was made. It said "run an audit". | It goes on while bytes arrive | `TestABackupReadsATileThatKeepsArriving` |
| 15 s for a tile in `--scan` | A slow source was scanned | The limit doubles up to 4 min, as for the replay | `TestScanReadsATileThatAlwaysTakesLong` |
| 2 s to resolve a plain URL's name | A node started, if the first name server was down | 30 s, as for a dial | `TestSlowResolverDoesNotMakeThisMachineAnother` |
| 10 s for a published certificate | A team that had begun with no network could fence the newest epoch | The call's own limits apply | `TestASlowCertificateStillShowsThatTheRecoveryWasEarlier` |

The same 10 s are gone from the search for a lost opening, and the minute from `certificate publish`, which cut off only a certificate of over 480 KiB. Neither has a test of its own.

**Cost.** A silent node adds up to 30 s to those refusals, where it added 10. A source that trickles can hold a backup that is made from it, and delay a `--scan` by 8 min.
A liar that sends 2 KiB/s can keep one stream of documents for up to 36 min while honest streams flow beside it.

**Not the fix.** A lower rate for each reply would let one liar hold its reader eight times as long.
