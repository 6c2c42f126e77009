# Two dead `--source` replicas kept the monitor from raising `withheld`

**Found by** a model that read the code of 0.6.0, as a lead. A model acting as fixer reproduced it.

**How it showed.** The witnesses had cosigned a forgery that no mirror had. A monitor that was also given two dead URLs said that one "cannot be read", and waited for good. The lead had expected this only while the witnesses' quorum came and went.

**Cause.** The wait for an outage compared the number of all silent sources with the mirrors' quorum, in two places.

**Fix.** Both use `couldHideASavedRound`, which counts only mirrors, unless the monitor reads none.

**Test.** `TestDeadSourcesDoNotExcuseWithheldEntries` in `internal/recovery`.
