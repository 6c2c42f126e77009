# A first watch did not show an AS set that a thief had already changed

**Found by** a model that read the manual's limits for bugs. The fix of [the same fault for routes](listed-first-watch-hides-a-route-in-force.md) had left it there.

**How it showed.** A stolen key added a member to a set. The holder's first `watch --once` listed its routes, and no set.

**Cause.** The list was made from the holder's records, and from version 7 of the rules sets lie apart from those.

**Fix.** It also reads the sets of the holder's AS numbers, and shows each as a lookup does. So a set of over 32 KiB is named, and its members are not listed.

**Test.** `TestAFirstWatchShowsTheSetsInForce`.
