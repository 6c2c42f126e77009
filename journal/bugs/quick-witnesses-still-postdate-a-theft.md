# The 19 quickest witnesses could still postdate a theft

**Found by** a model acting as tester of the fixes to dates.

**How it showed.** With 15 starved witnesses and 4 liars near, and the others 700 ms off, `explain --until` left out the theft.

**Cause.** [The first fix](stale-checkpoint-postdates-a-theft.md) needs a quorum's word, but made do with the replies that it had, and the calendar waited for only 19.

**Fix.** The calendar waits for a quorum. A period that fewer witnesses show has no start.

**Cost.** While fewer than a quorum answer, `--until` narrows nothing. With a bare quorum, one witness that was away widens the periods of that time; the tester reported that as one-absent-witness-undoes-until. It is right: the silent 15, that one and 9 liars could have saved the entry then.

**Test.** `TestTheQuickestWitnessesDoNotPostdateATheft`, seen failing, and the tester's script.
