# A flood hid every lead

**Found by** a model acting as tester, as `verdict-flood-hides-every-lead`.

**How it showed.** With the log key, an intruder logged one junk transfer 263,000 times, forged a sale to its own holder, and took another block with a stolen key. `explain leads:` said that there was nobody to ask, so the theft stood.

**Cause.** The search for suspects read only the listed verdicts. Each kind has a share of that list, and the intruder gave its forgery the flood's kind.

**Fix.** The start, the suspect keys and `explain key:` walk the whole ledger. `harms` now has every holder that is party to a verdict, and says which gained. [Deciding by every verdict](../every-verdict.md) has the design. The list of irregular changes is capped too: the leads say how many of those they could not follow.

**Test.** `TestAShortListOfVerdictsHidesNoForgerAndNoLead` and `TestAFloodOfNewKeysHidesNoMembersKey` in `internal/incident/leads`.

**Cost.** After a flood, a holder that may have gained is taken to have, so there can be more suspects than the whole list would give.
