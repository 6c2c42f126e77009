# A stolen operator's key can keep withdrawing the trustees' question

**Found by** the project itself, which had listed it as a limit. It is **open**.

**How it shows.** The thief overwrites the commander's letter, and each trustee's question is withdrawn. The commander posts again, and so does the thief. The thief can also read the draft ruling, as can a hostile mirror. Nothing false is signed. The commander is warned at once, and gets on with a trustee's key or by files.

**Cause.** A slot belongs to a key, and the mirrors cannot tell the thief from the commander.

**Considered, and not built.** A trustee could keep the draft of the drafter whose words it has heard. But a withdrawal is an empty letter, which the drafter does not sign, and a call has no counter, so the thief could still withdraw it or replay an older one. Both need a new signed form of the letter. Even then the thief could overwrite each letter before a trustee had read it. Hiding the ruling needs letters that are encrypted to the trustees.

**Test.** `TestKnownIssueAStolenOperatorsKeyWithdrawsTheCommandersDraft`, in `internal/incident/attendance`.
