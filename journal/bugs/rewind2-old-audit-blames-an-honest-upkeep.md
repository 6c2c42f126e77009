# After a rewind, earlier releases' audits blamed an honest upkeep

**Found by** a model tester of the second [rewind](../rewinds.md), as `rewind2-old-audit-blames-an-honest-upkeep`.

**How it showed.** Audits of 0.17.0 refused if an upkeep's head lay where two blanks meet.

**Cause.** They see a root there that the log never had. A fix caused it.

**Fix.** The rule was reverted, in 61b8e7c5, before any release. It would need an upgrade step for audits, monitors and sittings.

**Test.** None, since nothing writes or accepts a rewind.
