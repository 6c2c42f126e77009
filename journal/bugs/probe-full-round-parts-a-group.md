# A full round parted a group, and a hold then refused its rest

**Found by** a model acting as tester of [the fix for an outage](outage-lets-a-hold-part-a-group.md). No release had groups.

**How it showed.** Uploads had put 11.4 MiB in a round when a group of two changes of 700 KiB came. The first was saved, and the second was refused as busy. A hold began, and refused its resend.

**Cause.** The leader asked whether the round had room for each change alone.

**Fix.** A group that only an empty round would take whole is refused whole, as busy. One that fits in no round is parted as before.

**Test.** `TestARoundThatIsNearlyFullTakesAGroupWholeOrNotAtAll`, seen failing. The tester's script failed on the real programs, and now passes.

**Cost.** A group of many megabytes can wait while others' uploads go on. After two minutes of that, `reconcile` sends its changes without the group.
