# A sale that a replica proved saved was fetched, and then given up

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** One mirror was down, one rolled back, and the witnesses had been flooded. `recover` copied the saved round from a replica into `open-round`, and offered a ruling without it.

**Cause.** The entries were kept, but not the cosigned checkpoint that came with them. Nothing else reported that size.

**Fix.** `tail.json` keeps the newest witnessed and fully cosigned checkpoints too. They are fetched even if another source has the entries.

**Test.** `TestAReplicasNoteKeepsARoundThatTheWitnessesForgot`, seen failing.
