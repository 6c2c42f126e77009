# A cosigner took a lost round that came with no term

**Found by** a model reproducing known issues.

**How it showed.** After term 1001, a witness refused the lost round with its term, cosigned it with none, and then refused the present leader's round.

**Cause.** `checkTermless` applied only once the term had leapt. It does not leap if all five replicas answer, though a round's holders lost their disks.

**Fix.** It applies after any term. Tests that play someone with the log key now name the term that the cosigner demands, through `intruder.InTerm`.
`TestRequestOfAnEarlierLeaderIsRefused` asserted that such a request passes, and now asserts the 412.

**Test.** `TestLostRoundThatIsPassedOnWithNoTermMovesNobody` in `internal/witness/gate`.
