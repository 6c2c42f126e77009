# A command whose file could not be used reported the earlier change as its own

**Found by** a model following up earlier testers' leads.

**How it showed.** After status 3 the member replaced the file with one that was too large. The command exited 0, and the registry kept the old one.

**Cause.** Any failure to draft was taken for an effect of the earlier change.

**Fix.** That change is settled only if the documents, keys and IDs that the command reads are its own. Otherwise the command exits 1, and names it.

**Test.** `TestMembersDoTheirDailyWork` (`lost/guards`).
