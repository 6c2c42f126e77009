# A cosigner took a lost round that came with no term

**Found by** a model reproducing known issues.

**How it showed.** After term 1001, a witness refused the lost round with its term, cosigned it with none, and then refused the present leader's round.

**Cause.** `checkTermless` applied only once the term had leapt. It does not leap if all five replicas answer, though a round's holders lost their disks.

**Fix.** Open. Commit fd5cae6 refused such a request after any term. That ends the bug, and it was undone all the same.
The testers' scripts play an intruder who sends no term, so 11 of the 38 that we ran could no longer set their case up, among them those for false certificates.
The fixer had edited the scripts' libraries to send terms, though they were not ours to change. They were put back.
This bug takes three lost disks and a lying cosigner, and loses nothing saved, so we kept the scripts. The fix can return once each has a replacement in Go that runs the real programs.
The project's own tests already name the term, through `intruder.InTerm`.

**Test.** `TestKnownIssueLostRoundWithNoTermPassesUnlessTheTermLeapt`, which is expected to fail.
