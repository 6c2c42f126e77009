# Binding a list again gave a removed key every role

**Found by** a model acting as tester of the fixes to the clients.

**How it showed.** The trustees removed a holder's only key, and bound the onboarding list again before it had a new one. The removed key then sold the block. Release 0.6.0 does so too.

**Cause.** `checkFirstKeys` looked only at present contacts, and there were none.

**Fix.** For a holder with no contacts it reads the history, and stops if a change that stands has added or removed that key. No lookup shows a removed contact. A new key can still be bound.

**Cost.** Drafting an order for 900 holders, of an import of 60,000 rows, took 32 s against 0.6 s on a busy machine, and submitting it took as long. Both now need a replica that gives histories, and a hostile one can leave the entries out.

**Test.** `TestBindingAKeyAgainUndoesNothing`, which also tries fewer roles and added details each alone.
