# A tail that was set aside hides new damage from `audit --scan`

**Found by** a model tester.

**How it showed.** A mirror restarted on a damaged tail and healed. Then a bit flipped in an earlier entry of its tail in use.
`audit --scan` with its directory as a source said "its history is true to its end", and exited 0. A replica refused the same
directory as a seed, since its tail is damaged. With 0.18.0, or without the first damage, the audit names the damage and exits 4.
A scan promises to check every byte of every source. No entry is lost.

**Cause.** `copiedTail.fillFrom` puts an intact frame of the older file in place of the damaged one, and nothing keeps note of it.
So a disk that has failed once hides its next failures, until that chunk is sealed.

**Caused by a fix:** yes, c620e2d4, of `record-restart-hides-a-damaged-tail`.

**An idea for a fix.** Keep the places of the tail in use that were mended, and have the audit report them as damage.
`TailDamage` also tells a catch-up what to fetch, so they may need a list of their own, which the test must then ask.

**Test.** `TestKnownIssueATailThatWasSetAsideHidesNewDamage`.
