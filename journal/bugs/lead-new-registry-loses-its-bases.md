# A new registry lost its bases at its first recovery if four witnesses were down

**Found by** a model acting as tester, as a lead.

**How it showed.** After a sitting, with 12 of 40 witnesses stopped, `recover` wrote version 2 and dropped every base.

**Cause.** A founding is of version 2, and each silent cosigner counted as one that cannot read version 3.

**Fix.** A founding of version 3 would be a new format, since its head is empty and has no edge, and every released program would refuse such a registry. Instead, a recovery of a registry that was founded under version 8 of the rules takes the silent for upgraded, if a quorum of each group answers and all that do are. An upkeep can wait, so it stays strict. We first changed both, and three tests of upkeeps objected.

**Test.** `TestANewRegistryKeepsItsBasesThoughManyCosignersAreDown`.

**Cost.** 0.15.0 also founded under those rules. A cosigner of that release that is down during such a recovery must be upgraded before it signs again.
