# The last incident's ruling made trustees replay from its theft, and dropped every base since

**Found by** a model acting as tester (`pilot-last-incidents-ruling-drops-every-base`).

**How it showed.** The runbook was typed twice in one folder. `rule` added to the old `ruling.json`, whose theft set the new record's reach.

**Cause.** Nothing compared a draft with the rulings that are in force.

**Fix.** `rule`, `explain --rule` and `recover` refuse a ruling that repeats a certified theft, void or stretch, and say to start a new file. Dropping those items instead would carry the file's other decisions, such as `"irregular": "keep"` or `"revive_untried"`, into an incident for which nobody made them. A certified key that is dated by `"since"` is refused too, since thinned checkpoints would by now give it an earlier entry.

**Test.** `TestTheLastIncidentsRulingIsRefused`.
