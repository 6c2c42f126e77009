# While histories failed, a saved binding that was submitted again exited 1

**Found by** a model acting as tester of the further fixes to nodes and clients.

**How it showed.** The key had been removed since. 0.6.0 said that the binding was saved.

**Cause.** [The check for a removed key](bind-restores-a-removed-key.md) passed on the history's error, which `unlessDecided` took to mean that the registry was unreachable. So the log was not searched.

**Fix.** That error no longer carries its type.

**Test.** `TestASavedBindingIsStillSavedWhenHistoriesFail`, seen failing, and the tester's script.
