# A withdrawal and an erasure were reported as saved, and did nothing

**Found by** a model acting as tester of the rules.

**How it showed.** `change withdraw --holder` took a holder that was no party, and the transfer went through. A holder's own erasure of evidence, drafted with `--out`,
was saved, and the document stayed. A withdrawal of a saved transfer was accepted once the numbers had moved on.

**Cause.** The rules cannot see the transfer or the entry that these name, and only leave a mark.

**Fix.** The leader reads the named entry, outside its lock and only for signers with authority, and refuses an erasure that erases nothing.
So an erasure cannot be sent in one request with its document, or with the change that gives its signer authority.
A withdrawal holds only the transfer's ID, so the leader cannot check it. The command does: it compares the parties, and searches the history.

**Test.** `TestErasureThatWouldEraseNothingIsRefused`, and `transfer.txtar` in `TestMembersDoTheirDailyWork`.
