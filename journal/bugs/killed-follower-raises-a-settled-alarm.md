# A follower that is killed just after a recovery raises the old alarm again (open)

**Found by** a model acting as checker of the promises, in a run with 40 witnesses.

[That check's entry](../promise-checks-0.13.md#the-two-false-alarms) has how it showed, the cause, and a worse case that nobody has tried. It has no fix, test or script yet.
