# A node called its archive complete without a recovery's verdicts, or on an old seed

**Found by** models acting as testers of 0.14.0, as two leads. Tests showed both.

**How it showed.** A mirror that had lost its disk logged `the archive is complete`, and its backup lacked a recovery's verdicts. A replica logged it of an old seed, before it had caught up. Operators discard other copies on that word.

**Cause.** The archive judged only the entries that it knew of, and their documents. Verdicts are fetched apart, and only the replica knows whether its log is current.

**Fix.** The node has a say. A mirror is complete only with every recovery's verdicts. A replica needs the latest recovery's, and a current peer or a quorum of witnesses must have shown that its log is not old. The index for `history` still waits only for the entries.

**Test.** `TestMirrorThatLacksARecoverysVerdictsIsNotComplete`, `TestOldDiskThatCannotTellIsNotCompleteAndAnswersNoRDAPOrWHOIS`.
