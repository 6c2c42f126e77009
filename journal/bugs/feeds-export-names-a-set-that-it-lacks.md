# An RPSL export renamed an imported set, and not the members that name it

**Found by** a model acting as tester of the feeds.

**How it showed.** An upstream added `AS64500:AS-ALPHA` to its set. The export called that set `AS-ALPHA`, so a filter built from the export lacked the customer.

**Cause.** The exporter gave a set its short name only in the object's key.

**Fix.** `inforce.ShortNames` names each set once, for keys and members alike, under every version of the rules.
A second object with the full name was not chosen, since an import of the export would then have two sets.

**Test.** `TestAnExportCallsASetByOneName`.

**Cost.** A server that loads the export still knows such a set only by its short name.
