# An organisation's key led to a holder that had lost it

**Found by** a model that read 0.14.0, and shown on the released program.

**How it showed.** A holder was enrolled with its organisation's key as its handle, and left. The dump gave the key to another id. A lookup of the key still gave the departed holder.

**Cause.** `reconcile` removed the field, but freed only handles that were ids.

**Fix.** It asks about the move, and frees such a handle too.

**Test.** `TestAKeyThatMovesToAnotherIDLeadsToNoFormerHolder`.
