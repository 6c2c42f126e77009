# `attend` wrote a record that never opened into the trust file

**Found by** a model acting as tester of the operator's tools (`ops2-attend-is-stranded-on-the-rival-record`).

**How it showed.** Two records split the cosigners. Trustees who heard only one side had their trust files rewritten with it. The next recovery followed the other. They never saw its proposal, and were told that the incident was over, while writes were stopped.

**Cause.** Any signed record that one node showed was taken for an open epoch.

**Fix.** `attend` adds an epoch to the trust file, and calls its incident over, only once a quorum of witnesses has cosigned in it under that very record. Until then it keeps looking. If a cosigner shows another signed record for that epoch, it says so, and says to get the commander's trust file. The manual's steps now give the trustees that file.

**Test.** `TestARecordThatHasNotOpenedStaysOutOfTheTrustFileAndItsRivalIsNamed`, in `internal/e2e/board`. The find's script can no longer set up, since it waits for the trust file to be rewritten, and this test keeps its scene.
