# Cosigners on the losing record never follow

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** Of two records with different heads, one opened with a bare quorum, and the other cosigners had cosigned the other opening. They stayed in that epoch through the next recovery, even with a ruling that named their head. One more witness down then stopped writes.

**Cause.** A cosigner [leaves such an opening](equal-heads-stick-two-records.md) only if the next record gives its head up. `recover` gives nothing up once quorums have cosigned under the fenced record, since the other opening then saved nothing. The cosigner did not draw that conclusion.

**Fix.** It now does, from the signed answers in any later record on the other line: if a quorum of its own record's witnesses has cosigned there, it follows. That needs no ruling, and holds for a longer head and for an upkeep too. A cosigner that is stranded already follows once it is upgraded and sent the records. One that cosigned a change under its own record still never leaves.

To list the head as abandoned would have told every client of a loss that cannot have happened, and would not have helped after an upkeep.

**Test.** `TestAGateLeavesAnOpeningThatAQuorumOfItsWitnessesCannotHaveCosigned`.
