# Offline, a new trustee's key signs an older draft unasked (open)

**Found by** a model acting as tester, as a lead, and then run on the real programs.

**How it showed.** A change was drafted, and an upkeep then appointed a trustee. With the older trust file, no replica in reach and no terminal, `change sign` signed with that trustee's key, and asked nothing. With a replica in reach it asks.

**Cause.** The trust file proves the stamp and does not name the key, so the command cannot tell it from a member's.

**Caused by a fix?** No. [An earlier fix](pilot-trustee-signs-without-a-yes.md) left this case.

**Why it is open.** The only cure is to ask every key when offline, which stops each member's offline script until it gives `--yes`.

**Test.** `TestKnownIssueANewTrusteeSignsAnOlderDraftOfflineUnasked`.
