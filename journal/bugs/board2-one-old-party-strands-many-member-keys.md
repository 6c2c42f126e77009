# With an earlier commander or trustee, many members' keys still strand the signatures (open)

**Found by** a model acting as tester of the fixes to the fence and to trustees' checks (`board2-one-old-party-strands-many-member-keys`).

**How it showed.** With 400 new keys, upgraded mirrors and a commander on 0.18.0, three trustees signed the record, and `recover` went on waiting with writes stopped. Nobody was warned. One signer on 0.18.0 strands it too, and is warned.

**Cause.** 0.18.0 neither posts nor reads a trustee's letter of over 64 KiB, and nothing in a proposal says what its commander reads. The upgrade step wrongly said that the order would then be signed after the opening.

**Did a fix cause it?** The stop is as in 0.18.0. The silence came with the fix of [board-many-member-keys-strand-the-signatures](board-many-member-keys-strand-the-signatures.md).

**Fix.** None for the stop. The upgrade step now names the commander and every signer, and a trustee who posts a long letter is told which file to send if the commander does not see it.

Posting the short letter first, or by turns, was considered and not built: a present commander could read that one, and open the epoch without the order. A real fix needs the commander's letter to say what it reads, which is a new signed field for the sake of one old release. Nothing can change what an old trustee posts.

**Tests.** `TestKnownIssueACommanderOfAnEarlierReleaseNeverSeesALongLettersSignature`, in `internal/incident/attendance`.
