# `verify --certificate` called a right WHOIS or RDAP answer quarantined

**Found by** a model acting as tester of the clients.

**How it showed.** A recovery voided a document of a holding. Saved WHOIS and RDAP answers, which did not show it, got status 4.

**Cause.** [An earlier fix](verify-misses-undone-evidence.md) judged the documents of every state answer, also of those behind a text.

**Fix.** Documents count only for a saved lookup.

**Test.** `TestAnAnswerIsUndoneWithADocumentThatItShows`.
