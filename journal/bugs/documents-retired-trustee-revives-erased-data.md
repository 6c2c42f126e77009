# A restored mirror served erased data once a signer of the erasure was replaced

**Found by** a model acting as tester of the fixes to documents.

**How it showed.** Three trustees passed an erasure on, and an upkeep replaced one of them. A mirror that was restored from an older backup kept and served the data until the next statement.

**Cause.** It took a peer's statement only with a quorum of present trustees, since retired keys could sign for their old epoch at any time.

**Fix.** The missing fact is when the statement was signed, and the other mirrors know it: an honest one takes none on retired keys' word. So a statement that a quorum of the other present mirrors keeps, and at least two, is carried out.
If fewer show it, or only dropped ones, the data is withheld and kept, and listed for the next draft. A statement whose file is damaged is now fetched again after a start, and no longer hides the rest of a peer's list.

**An option that lost.** The new trustees could sign the old statements again in the upkeep. That adds a ceremony, and does nothing for past upkeeps.

**Test.** `TestRetiredTrusteesStatementWithholdsOnOnePeersWordAndErasesOnAQuorums`, seen failing.

**Cost.** One lying mirror, with a quorum of retired keys, can have the others withhold personal data whose erasure is in the saved log. A quorum of mirrors with those keys can have it deleted. A statement that too few show is downloaded every minute, as before.
