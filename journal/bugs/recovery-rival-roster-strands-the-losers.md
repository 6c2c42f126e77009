# Cosigners on the losing record never follow, if the winner replaced a witness

**Found by** a model acting as tester of the last fixes.

**How it showed.** Two records were signed for one epoch, and the winner replaced one of 8 witnesses. Three witnesses and a mirror had cosigned the other's opening. They stayed there through two more recoveries, so one more witness down stopped writes. Release 0.4.0 has it too.

**Cause.** It is the rest of [the stranded minority](recovery-rival-minority-stranded-for-good.md). `gate.quorumLeft` wants a quorum of the losing record's witnesses, and no later record has the removed one's answer. `cosigners.RivalHeads` ignores a ruling on the rival's head once quorums have cosigned.

**Fix.** Quorums under one record rule out a rival's quorum only if they share enough witnesses with it. Where they do not, `RivalHeads` now returns the rival's head, so the recovery asks for a ruling and its record gives that head up. The losers were right to wait for one. Such a recovery waits four times the usual grace for cosigners that have signed nothing under its own record.

**Test.** `TestCosignersLeaveALosingRecordThatNamesOtherWitnesses` in `internal/recovery`, which replaces the script.
