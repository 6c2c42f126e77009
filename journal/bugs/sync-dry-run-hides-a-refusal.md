# A dry run listed a restoration that the real sync refused

**Found by** a model acting as tester of the fixes to the clients.

**How it showed.** A record had lost a part, and had a field with no column. `record sync --dry-run` listed its creation and exited 0. The real run exited 2.

**Cause.** The plan knew of the refusal, but only `Apply` could see it.

**Fix.** It is `Step.Refusal`. A dry run prints it, and exits 2.

**Test.** `TestMembersDoTheirDailyWork` (`records`).
