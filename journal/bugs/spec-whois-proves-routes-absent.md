# WHOIS "proved" that a block had no more specific routes when it had some

**Found by** a model acting as tester of the standards and formats.

**How it showed.** `-M -T route` of a block with two routes said "no entries found", and that this was proven. `verify` agreed. An imported set's name, and `-x` of a zone in a wider delegation, were proven absent too.

**Cause.** Lists never printed routing objects, though `-T` took their classes. Any answer without an object claimed that there was none.

**Fix.** In wording 9, `-m` and `-M` list routes, domains and sets after the networks. They have pages of their own, since `-m` skips the records inside a network, and those hold its routes.
Each is asked for as a lookup of its prefix would ask, so the two cannot disagree. The state has no index of imported sets' names, so that answer now claims only that no holder has the handle, and says how to find the set.

Servers write wording 9 in every answer. They had written 7 and 8 only where 6 was wrong, for the sake of older verifiers.

**Test.** `TestEveryFlagAgreesWithTheExactLookups` compares each flag with `-x` on random registries. Also `TestNothingThatExistsIsProvenAbsentUnderAnotherKey` and `TestAnswersSavedBeforeVersion9StillVerify`.

**Cost.** Each listed prefix or zone takes a proof. A long list reads its records twice, and can end in a page with no objects; `-T inetnum` spares that. `verify` of 0.11.0 refuses wording 9, and asks for a newer program.
