# A waiting check showed a recovery's effect without the last round

In 0.16.0, `trustee check --wait` stopped at the newest whole note that a source showed. Mirrors are sent a round's note only later, and an intruder need never send it. So a theft in the last round was missing from what a trustee read before the fence, which could say that nothing is undone. The check of the record was right.

When it gets ready under a ruling, the check now puts that note together from the cosigners' own signatures, as a sitting does.

`TestTheFirstScreenShowsAForgeryInARoundWhoseNoteNoMirrorWasSent` covers it. The earlier tests made an honest change after each theft.
