# A holder with two keys, or no addresses, could sign only a small AS set

**Found by** a model listing the known limits (Q100).

**How it showed.** A set of 3,000 members was refused with `--out`, and for a holder of only an AS number.

**Cause.** Pages needed addresses, and a draft was one change.

**Fix.** [Version 7 of the rules](../rules-7.md) needs no address. A `client.Change` carries its pages, so signing, merging copies, pending notes and bundles treat the whole as one change. Its file is a flat bundle, which 0.11.0 can sign. A file whose pages do not match its list does not parse, and the list is sent after every page is saved.

**Test.** `TestALargeSetNeedsNoAddressesAndTravelsAsADraft`, seen failing under version 6; `TestAListIsNeitherShownNorSignedWithOtherPages` and `TestARerunSendsThePagesThatItsNoteHas`.

**Cost.** It holds once the trustees adopt version 7, and members' programs must be upgraded to read or change sets.
