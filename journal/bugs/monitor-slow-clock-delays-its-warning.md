# A slow clock delayed the monitor's warning that the registry had stopped

**Found by** a model that searched for the mistake behind [a replica's old answers](clock-slow-clock-serves-old-answers.md). It was shown by a unit test only.

**How it showed.** With its clock an hour slow, the monitor would not warn for an hour after the last checkpoint.

**Cause.** It took a checkpoint's age from its own clock alone.

**Fix.** The age is at least the time since the monitor first saw that checkpoint. That costs nothing.

**Test.** `TestSlowClockDelaysNoWarningOfAStoppedRegistry` in `internal/incident/monitor`.
