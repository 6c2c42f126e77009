# The log key could postdate a theft, and `explain --until` then left it out

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The intruder left 12 honest witnesses out of its rounds, and later showed them the checkpoint from just before its theft. `explain` dated the theft "between 16:37:45 and 16:37:25", and a window around its true time did not list it.

**Cause.** A period began at the tenth latest time on an earlier checkpoint. That is an honest witness's, but it only shows that this witness had not yet seen the entry.

**Fix.** The calendar, which selects changes, begins a period at the time that a whole quorum had not yet seen the entry: the 15 that a round can leave out and 9 liars are one too few. Other dates keep the closer time unless it contradicts the period's end.

**Cost.** The calendar's periods are wider when few witnesses answer. [A second fix](quick-witnesses-still-postdate-a-theft.md) followed.

**Test.** `TestAnOldCheckpointThatIsShownLateDoesNotPostdateATheft`, seen failing. The tester's script passes.
