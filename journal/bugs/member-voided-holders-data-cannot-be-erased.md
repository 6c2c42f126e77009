# Nobody could erase the personal data of a voided enrolment

**Found by** a model acting as tester of the members' commands.

**How it showed.** A recovery voided an enrolment with `--details`. The leader then refused every erasure: the holder did not exist, and the pool was no party.

**Cause.** The pool stood in for the parties only if the entry had been given up.

**Fix.** An order for the pool also erases the documents of an entry that a recovery set aside whole. The rules always took such an order, so they are unchanged. The latest verdicts decide, at the leader, in each archive and in an audit. A node that lacks them withholds the document, and deletes nothing.

**Test.** `TestOrderForThePoolErasesOnlyWhatARecoverySetAside`, seen failing.

**Cost.** One more lookup in the state for each document. A node of 0.12.0 keeps the document until it is upgraded.
