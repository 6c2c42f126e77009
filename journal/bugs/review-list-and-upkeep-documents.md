# The review list drops older actions, and an upkeep keeps no documents

**Found by** a model that listed the documented limits which give a partial answer.

**How it showed.** 32 MiB of the registrar's later changes push an allocation out of `review`, as 100,000 small ones do. A recovery from an upkeep's directory has its last entries, and reports their documents missing.

**Cause.** The list is held in memory and in the saved progress, so it is bounded. The upkeep reads only entries.

**Fix.** The replay keeps every action of the registrar in a list that spills to disk, and saves it all: that is version 5 of the saved progress. The findings give each operation an equal share of their room, so padding of one kind leaves the allocations listed. Padding of the same kind cannot be told from a theft, so whenever the findings leave one out, `review.jsonl` has them all, and `explain` looks there. The approvals of a stolen key are listed the same way. They had no bound in bytes before.

Progress of version 4 is built on if its list was whole. Otherwise only its signature checks are used, and the log is replayed once more. The list is in parts that results share, since a monitor would otherwise copy it at each allocation.

The upkeep's half has [its own entry](upkeep-keeps-no-documents.md).

**Test.** `TestLaterActionsOfTheRegistrarPushNoTheftOutOfReview` in `internal/audit`, and `TestProgressThatDroppedActionsToReviewIsNotBuiltOn` in `internal/replay`.
