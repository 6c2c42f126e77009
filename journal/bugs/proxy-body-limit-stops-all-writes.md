# Behind nginx's defaults, one document over 1 MiB stopped all writes

**Found by** a model acting as tester of the core.

**How it showed.** The proxies before the mirrors answered 413 to `/add-documents`. The round cannot be dropped, so writes stopped until the proxies were changed. Nothing saved was lost, and `cadastre status` showed the 413.

**Cause.** A leader sends requests of 4 MiB and more, and could not make them small enough.

**Fix.** After a 413 the leader sends the same body in parts of 1 MiB, and halves them after each further 413, down to 16 KiB. The mirror joins them in memory, checks the whole against its hash, and gives it to the call's usual handler. So no check of documents, entries or verdicts has changed, and nothing changes where there is no 413.

Only the log key may send parts. A mirror keeps four unfinished bodies of 24 MiB at most, and drops the one that has been idle longest. The leader remembers no limit, so there is nothing to go stale when a proxy or a mirror changes.

**Cost.** Three new calls at a mirror. Behind such a proxy a large body is first refused, and then takes a round trip for each part. A mirror of 0.6.0 or earlier takes no parts, so its proxy must still pass 32 MiB, and `status` shows its 413 as before. So must a proxy before a replica, or it refuses a member's large document, and one before a witness, for a large epoch record.

**What lost.** The first answer was a line in the docs, which fixed nothing. Parts were then weighed and not built, on the guess that a mirror would have to store and expire them. These would not do:

- Smaller requests. An upload resumes only between documents, and between packages of entries. One document may have 4 MiB, and a package 16 MiB, so any member could still stop writes.
- Dropping the round. Witnesses have cosigned it, and would sign nothing more in that epoch.

**Test.** `TestAProxysBodyLimitDoesNotKeepALargeDocumentFromAMirror` and `TestAProxysBodyLimitDoesNotKeepALargeRoundFromAMirror`. `TestPartsMakeOnlyTheBodyThatTheyName` and `TestOnlyTheLogKeyMaySendParts` cover the mirror's side.
