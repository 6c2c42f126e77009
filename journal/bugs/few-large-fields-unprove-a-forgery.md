# A few edits of a large holder turned a proven forgery into an untried one

**Found by** a model acting as tester of the replay without the ruling.

**How it showed.** A thief gave its own holder 1 MB of fields and edited them 140 times. Both replays without the ruling were given up, so `revive_untried` certified a sale by a removed key.

**Cause.** The replay of authority applied each edit, copied the fields, and counted that.

**Fix.** No authority depends on fields. Once a holder's are over 32 KiB, that replay only tries an edit, and it counts no reads. It then cannot tell that such an edit is superseded, so `Doubts` lists as untried an edit whose stamp is not above those of the holder's fallen edits.

**Test.** `TestEditsOfALargeHolderDoNotStopTheJudgingOfAuthority` in `internal/replay`. `TestNoChangeFaresOtherwiseUnlessItIsSettledOrInDoubt` was also run once with that size set to 0, and passed.
