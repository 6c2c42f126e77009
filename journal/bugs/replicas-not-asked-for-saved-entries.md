# The replicas were not asked for saved entries

**Found by** a model acting as tester of the fixes to lost entries.

**How it showed.** With one mirror lying, one down and one behind, `recover` offered to give up a saved tile that a live replica served.

**Cause.** It asked the replicas only for entries past the last saved one.

**Fix.** It asks from the first missing entry, and failing that for the open round. What it fetches is kept up to the head, so this reaches back a million entries or 256 MiB. For older ones a replica must be a `--source`.

**Cost.** With entries missing and a replica frozen, up to 10 s more.

**Test.** `TestTheReplicasAreAskedForSavedEntriesToo` in `internal/recovery`.
