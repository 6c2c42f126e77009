# A running watch gave up its true list of keys for a history that hid a removal

**Found by** a model acting as tester of the clients.

**How it showed.** An intruder logged an old change to a holder's contacts again, hid a removal from the history, and sold with the removed key. A watch that had begun on the true list printed the sale as the holder's own.

**Cause.** The old change made the watch ask for the history, which then replaced the list unchecked.

**First fix.** At the watch's start, the history gives no key or power that the believed list lacks. That ends if a later recovery undoes an earlier change to contacts, or gives up the branch.

**What that left.** The intruder can hide the key's addition too, and log that again. The watch prints it, but cannot tell it from an honest addition that was drafted before its start: only the log from its stamp on can.
A position sets no such bound, since it may lack keys.

**Fix.** The past comes [from the log](../watch-past.md), and not from the history.

**Test.** `TestAHistoryDoesNotGiveBackAKeyThatTheBelievedListLacks` and `TestAKeyDoesNotComeBackWhenItsHiddenAdditionIsLoggedAgain`.
