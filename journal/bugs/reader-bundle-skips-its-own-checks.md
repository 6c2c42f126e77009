# A bundle's later change destroyed what its earlier one had made, with no flag

**Found by** a model acting as tester of the clients and readers.

**How it showed.** A creation and a sale of its block were bundled. Both were saved, and the assignment was gone. Two `contact add` of one key took its roles.

**Cause.** Each change was checked against the registry as it was before the first.

**Fix.** [`Client.Losses`](../losses.md) applies the earlier changes first, for every command. That also stops a bundle from binding a key that it has just removed.

**Test.** The seeded `TestABundleNeedsTheFlagsThatItsChangesNeedOneByOne`, and `TestABundleBindsNoKeyThatItRemoves`.

**Cost.** Each change's numbers are compared with those of every earlier one. `change submit` now makes lookups for changes to contacts and routing too.
