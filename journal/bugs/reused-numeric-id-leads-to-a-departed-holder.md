# A reused numeric id led to a departed holder, or to no holder

**Found by** a model, with random dumps and true answers to `reconcile`'s questions.

**How it showed.** A number cannot be a handle, so a newcomer with the id 4 gets `ID-4`. When the id passed on, the departed holder kept that handle, and a claim of it took that holder. The next newcomer could not be enrolled at all, and its numbers waited for ever.

**Cause.** `reconcile` freed the id and the key, but not the handles that it makes up from an id. And the handle that it gave a departed holder was also the last that a newcomer could try.

**Fix.** It frees all the handles that a holder may have, and gives the former holder one that no id leads to.

**Test.** `TestAnIDThatCannotBeAHandleIsGivenOutAnyNumberOfTimes`, seen failing.
