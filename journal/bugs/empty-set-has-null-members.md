# `route as-set show --json` gave `"members": null` for an empty set

**Found by** a model acting as tester of 0.12.0's clients, as a [lead](../leads-0.13.md).

**Cause.** A nil slice was encoded as it was.

**Fix.** It gives `[]`. **Test.** `TestAnEmptySetIsShownAsAnEmptyList`. **Cost.** None.
