# Under rules 4, one key ended a holder's routes with a merge, and `watch` gave no mark

**Found by** a model acting as tester of the rule engine.

**How it showed.** A holder demanded two keys. With the log key, one of them logged a `create-record` with the flag of a merge. The route was gone, and neither the watch nor an audit said so.

**Cause.** Before version 5 the flag means nothing, and the creation replaces the record. The filter read the flag without the version.

**Fix.** [The list of what is harmless](reader-watch-misses-a-change-of-details.md) is asked about `rules.AsApplied` of the change.

**Test.** `TestWhateverIsForgedOrIrregularOrAltersWhatIsGuardedIsMarked`, under versions 1 to 4.

**Cost.** Under those versions a prefix's first route is a creation that replaces, so it is marked. An upkeep ends that.
