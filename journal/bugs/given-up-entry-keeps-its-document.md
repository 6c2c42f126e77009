# A document whose entry was given up could not be erased

**Found by** a model acting as tester, as a lead. Reproduced on the real programs.

**How it showed.** `document erase` failed, since it could not read the entry. An erasure sent through the client library was refused
with "brought no document". A mirror that still had the document kept it for good.

**Cause.** An erasure counts only for a party to the entry that brought the document, and a hole names no parties.

**Fix.** For an index that a recovery's record gives up, an order for the pool erases. `erasure.Marks` says so for the leader, replicas,
mirrors and backups alike, and the rules are unchanged. An order for any other holder is refused, since nobody can check that claim.
The leader cannot check the hash there either, so an order with a wrong one is saved and erases nothing. The trustees can thus erase
the document of a holder that refused them as its last resort, but only in a range that they have publicly given up.

**Test.** `TestAnOrderErasesADocumentWhoseEntryWasGivenUp`.
