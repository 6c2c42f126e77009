# After most witnesses were replaced, honest sales were listed as lapsed

**Found by** a model acting as tester of the fixes to rulings. Release 0.4.0 did this only for the new witnesses' first 256 checkpoints. The fix for
`known-k12-lapsed-sale-escapes-the-audit` made it last.

**How it showed.** A sale was saved in time. After its expiry an upkeep replaced five of seven witnesses, and every audit exited 4.

**Cause.** A new witness's first checkpoint was taken for the time at which it could first have seen the sale.

**Fix.** A transfer is late only if a credible number of witnesses retain a checkpoint from before it. Otherwise it is undated.

**Test.** `TestWitnessesThatCameLaterDoNotShowThatATransferWasLate` in `internal/audit`. It tests a function that came with the fix; the find's script failed without it.
