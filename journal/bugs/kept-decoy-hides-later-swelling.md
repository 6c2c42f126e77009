# A swollen path that one recovery kept hid every lighter one for good

**Found by** a model acting as tester of the operator's tools.

**How it showed.** The trustees kept a swollen path of over 4,096 records in the intruder's own space. In the next epoch a victim's path was swelled to 9.5 MB. A fresh audit listed nothing, `recover` exited 0, and the victim's lookups failed.

**Cause.** A replay examined only the heaviest paths, up to 4,096 records. The kept path took them all, and had no change left to list.

**Fix.** That limit is gone. It bounded the work for one change, which the [pass's allowance](swelling-pass-stalls-recovery.md) has since done without hiding anything.
Ranking only the paths that were written since the latest recovery lost on paper: one harmless edit would bring the decoy back.

**Cost.** Many swollen paths use up that allowance sooner, and the list then has every write to them.

**Test.** `TestAKeptDecoyHidesNoLaterSwelling` in `internal/replay`. The test of [the deleted decoy](swollen-decoy-hides-a-path-from-resumed-audit.md) can no longer make a decoy mask a path, so it now starts from progress as 0.6.0 saved it.
