# A plain `audit` exited 0 with seals unchecked

**Found by** a model reading the code. A test of the real programs reproduced it.

**How it showed.** An intruder had 262,144 false seals cosigned, and then a true one. `audit` printed that those seals were not checked, and exited 0, as for a clean log.

**Cause.** The status told only of what was found. A plain audit checks the seals of up to 262,144 new entries, and otherwise only the last.

**Fix.** It exits 6 if it found nothing and a later audit has seals left to check. Seals that no audit can check, after lost entries or in a closed epoch that is too large for the machine,
do not count: a recovery has replaced those states. To check every seal by default would take 13 times as long, on the path of an incident.

**Test.** `TestAnAuditThatLeavesSealsUncheckedDoesNotPassForClean` in `internal/e2e/irregular`.
