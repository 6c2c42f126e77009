# Trying a ruling made `audit` call a true seal false

**Found by** a model acting as tester of the operator's tools.

**How it showed.** `audit --scan --ruling` set `wrong_seal`, although it had checked every seal and none was false. That also turned a proven `not-held` forgery into one in doubt, which the tester had found by reading.

**Cause.** The last seal was compared with the state under the draft ruling, of which the replicas knew nothing.

**Fix.** It is compared with the state before any draft ruling or `--irregular void`. Under a ruling, that state takes a second replay, so it is worked out only if a change past the checked seals would be in doubt under a false one. Never comparing would be simpler, but a recovery checks no other seal, and would then accuse a member who had relied on a false one.

That second replay [was taken out, and later put back](ops-second-replay-undoes-a-rulings-relief.md) with a limit, after writes can resume.

**Test.** `TestADraftRulingMakesNoSealTrueOrFalse` in `internal/recovery`.
