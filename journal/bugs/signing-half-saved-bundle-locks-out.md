# A bundle that was half saved left a holder to a key that never signed

**Found by** a model acting as tester of the fixes to members' commands.

**How it showed.** The holder had a mistyped manager. A bundle added a new key and removed the old one. The leader refused the first change, and saved the second.

**Cause.** The [test for a lockout](suspect-q67-mistyped-key-locks-out.md) took a bundle's earlier changes for saved.

**Fix.** The change must pass that test without them too.

**Test.** `TestAHalfSavedBundleLocksNobodyOut`.

**Cost.** Such a rotation is submitted in two steps.

**Left.** Only all and none of the earlier changes are tried.
