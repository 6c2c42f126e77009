# Each submission of an unsettled bundle leaves another note

**Found by** a model tester, as `members3-bundle-notes-pile-up`.

**How it showed.** A bundle's request was lost three times. The same key then added another route to one of its prefixes, which keeps that change out for good. Three more submissions exited 3, and the memory had six `.bundle` notes. `route remove` of the lost route exited 3, advised submitting the bundle again, which adds a note, and named only one of the six to remove. 0.18.0 exits 1.

**Cause.** `sending.Sifted` writes a note under a random name at each submission, and a change leaves those only once it is settled. In an outage each holds the whole bundle, and every command that settles a change reads them all.

**Caused by a fix?** Yes, by 7a3dfc0b.

**Fix.** A submission notes only the changes that no `.bundle` note has yet.

**Test.** `TestABundleHasOneNoteHoweverOftenItIsSubmitted`.
