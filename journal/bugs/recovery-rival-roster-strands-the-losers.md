# Cosigners on the losing record never follow, if the winner replaced a witness

**Found by** a model acting as tester of the last fixes.

**How it showed.** Two records were signed for one epoch, and the winner replaced one of 8 witnesses. Three witnesses and a mirror had cosigned the other's opening. They stayed there through two more recoveries, so one more witness down stopped writes. Release 0.4.0 has it too.

**Cause.** It is the rest of [the stranded minority](recovery-rival-minority-stranded-for-good.md). `gate.quorumLeft` wants a quorum of the losing record's witnesses, and no later record has the removed one's answer. `cosigners.RivalHeads` ignores a ruling on the rival's head once quorums have cosigned.

**Fix.** Open, and not attempted. Honouring such a ruling in every case may do.

**Test.** The script of this name in `internal/e2e/known`, which is expected to fail.
