# A second run of `recover` dropped every base, and changed the fence's words

**Found** on 0.17.0 by a model acting as checker of the promises, in two of four recoveries through the mailbox that had a vouched base.

**How it showed.** The first run had heard from every mirror, and proposed the first record of version 3. It was killed, and run again while one mirror was down. It now proposed version 2, without the bases. Trustees who had been asked already were told that an operator's key may be stolen. With each further restart the proposal could turn again, and a frozen mirror cost each run 13 s.

**Cause.** Before the fence, every run called the roll afresh, and its silence overwrote what the directory had recorded.

**Fix.** The same cosigners are not asked twice, as was already so after the fence.

**Test.** `TestAMirrorThatGoesDownBetweenTwoRunsCostsNoBase`, seen failing.

**Not covered.** A mirror that was down for the first run and is up for the second still changes the words once, and so saves the bases. An upkeep still refuses while a mirror is down.
