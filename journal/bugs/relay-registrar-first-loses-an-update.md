# If the registrar signed first, one contact overwrote another's unseen write

**Found by** a model acting as tester of the clients of 0.13.0, as two [leads](../leads-0.14.md). Another reproduced both. 0.13.0 shows it.

**How it showed.** Two contacts each submitted a new name that the registrar had signed before them. Both were saved, where the second should be a conflict. The other way round, a contact's second draft from a notice was refused if the registrar had signed the first one before it.

**Cause.** The state names a write by its first signer, and a key may overwrite its own write unseen.

**Fix.** Before they send a change or a bundle, the commands put the signatures of the pool's contacts last. The order of signatures is not signed, and alters no ID.

**Not chosen.** The state has room for one signer, so the leader would have to read the earlier entry during admission. To refuse whatever the registrar signed first would refuse bundles that work today.

**Tests.** `TestTheRegistrarsSignatureDoesNotMakeTwoContactsOne` and `TestTheRegistrarsSignatureDoesNotMakeOneContactTwo`.

**Cost.** One lookup for a change with several signatures; if it fails, the order stays. Earlier commands, and programs that submit for themselves, needed [a fix in the leader](first-program-with-registrar-first-loses-an-update.md).
Drafts of one record that two contacts sign still conflict, [as a seller's and a buyer's do](letter-sellers-draft-gets-the-buyers-refused.md).
