# An id that another holder once had stopped a holder's reconciling

**Found by** a model acting as tester of the clients and connectors.

**How it showed.** A holder left the dump, and a later dump gave its id to another imported holder. Every run then exited 2, and none of that holder's fields followed the old database. So it went for two holders that exchanged ids, and for a new id that is a number. If the id was a `custody-id`, the export gave the holder 32 hex digits. If the holder had been enrolled, its numbers were sold to the one that had left.

**Cause.** An imported holder had one handle to try, in the same change as its other fields. Nothing took an id from a holder that had left. An id was matched before an organisation's key, unless that key was imported.

**Fix.**

- A custodial holder whose handle is now another's id gets one that starts with `ID-`.
- If the id can be nobody's handle, the holder goes by its organisation's key, and its rows state the id.
- A rename that is still refused is refused alone.
- In an export, a custodial holder with no rows yields its id to one that has some.
- A custodial holder that keeps its key and some numbers is matched before any by id alone.

**Test.** `TestAHolderFollowsTheDumpWhoeverHadItsID` and `TestAnIDThatIsAMembersHandleHoldsUpNoOtherField`, seen failing.

**Cost.** One more change for each freed handle. An id that is a member's handle stays refused, since only the member can give it up. An earlier program's export still gives hex digits for a reused `custody-id`.
