# A watch left unmarked the giving of a set's short name

**Found by** a model acting as tester of the watch, followers and the monitor. No release has it.

**How it showed.** With the log key and a holder's key, an intruder wrote `as-set-aliases`. An audit listed it as `unapproved-fact`, and the holder's watch showed it as everyday work.

**Cause.** The watch had its own list of what a holding's record needs the registrar for, and version 7 added to that of the rules.

**Fix.** The watch asks `rules.MayNeedApproval`.

**Test.** `TestASetsShortNameIsToConfirm`, seen failing. The script exits 0.

**Cost.** None.
