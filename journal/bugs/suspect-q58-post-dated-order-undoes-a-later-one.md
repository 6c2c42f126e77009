# Trustees with no trust file signed a post-dated order, which undid a later one

**Found by** a model acting as tester of the project's own list of suspected bugs.

**How it showed.** An order was stamped 40 entries ahead, signed offline, and held back. It restored a key after the trustees' later `contact replace`.

**Cause.** Without a trust file, `change sign` printed the same warning for every change, and signed.

**Fix.** It now needs the trust file, against which the draft's own checkpoint proves an honest stamp offline.

**Test.** `TestNoPostdatedOrderIsSignedOffline`. The control of the tester's script signs an honest order with no trust file, and is now refused too. The test signs that one offline, with the file.

**Cost.** Members need the trust file too, since without it nothing tells their keys from a trustee's.

**Not taken.** Comparing the stamp with the draft's checkpoint unverified, since the drafter writes both.

**Left.** Offline, with a trust file that lacks the change's context or the trustee's appointment, the command still only says that it cannot check.

**Later.** A trustee whom the trust file names is now refused. One that was appointed since is still only warned, since nothing offline tells its key from a member's. To refuse every unproven stamp would stop each member who signs offline with an older trust file. A draft that carried the records since the founding would allow that, and needs a new format. `TestKnownIssueATrusteeWhoseTrustFileLacksItsAppointmentSignsAPostdatedOrderOffline` shows it.
