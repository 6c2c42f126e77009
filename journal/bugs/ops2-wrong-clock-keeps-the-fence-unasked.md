# One trustee's wrong clock kept every trustee from being asked

**Found by** a model acting as tester of the operator's tools (`ops2-wrong-clock-keeps-the-fence-unasked`).

**How it showed.** Three trustees were ready, and one's clock was 10 minutes fast. Each waited for a quorum for ever, and nothing mentioned a clock.

**Cause.** A reply was fresh if its sender's date was within 5 minutes of its reader's clock.

**Fix.** A reader dates a reply by when it saw it take the place of the one before, which happens at least every 30 s. Only a first look goes by the sender's date, and then says that a clock may be wrong.

**Tests.** `TestNoWrongClockKeepsATrusteeFromBeingReady`, in `internal/incident/board`, and `TestAReaderDatesALetterThatItSeesArriveByItsOwnClock`, in `internal/node/mailbox`.
