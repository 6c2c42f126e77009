# A tail that was set aside hides new damage from `audit --scan`

**Found by** a model tester.

**How it showed.** A mirror restarted on a damaged tail and healed. Then a bit flipped in an earlier entry of its tail in use.
`audit --scan` with its directory as a source said "its history is true to its end", and exited 0. A replica refused the same
directory as a seed, since its tail is damaged. With 0.18.0, or without the first damage, the audit names the damage and exits 4.
A scan promises to check every byte of every source. No entry is lost.

**Cause.** `copiedTail.fillFrom` puts an intact frame of the older file in place of the damaged one, and nothing keeps note of it.
So a disk that has failed once hides its next failures, until that chunk is sealed.

**Caused by a fix:** yes, c620e2d4, of `record-restart-hides-a-damaged-tail`.

**Fix.** The reader keeps the places of the tail in use, and the audit adds their damage to the source's (`Copy.HiddenDamage`). Reads still give the intact entry.

**Tests.** `TestAScanNamesDamageThatAnOlderTailCouldHide`, and `TestATailThatWasSetAsideHidesNoNewDamage`.
