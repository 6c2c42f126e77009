# A route that a stolen key signed never reached `watch --exec`

**Found by** a model acting as a member.

**Cause.** The watch counted routes, providers, AS sets and reverse delegations as everyday work, if enough of the holder's keys signed. A stolen key signs like its owner, and a false route is the quickest harm that it can do.

**Fix.** Every change that bears on routing is marked `confirm`, by the test that the rules use for `routing-threshold`.

**Cost.** A holder is told of each of its own routing changes. Its program can match them with its own records by `id`.

**Test.** `TestARoutingChangeByTheHoldersOwnKeyIsToConfirm`. The random histories of `marks_test.go` now demand a mark whenever the state's routes change.
