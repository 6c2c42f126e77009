# Keys at hand gave a quorum to a record that the same run then found wrong

**Found by** a model acting as tester of the fixes to recovery.

**How it showed.** Release 0.11.0 had drafted [a wrong root on workers](engine-workers-certify-a-wrong-state.md), and one trustee had signed. This release added two keys at hand, and then refused the record. Three of five ledgers forbade any other, with writes stopped.

**Cause.** A draft with any signature was believed until after its approval.

**Fix.** Unless this release is known to have worked a draft out, its roots are checked before a key at hand signs. The error names the way on.

**Test.** `TestKeysAtHandAddNothingToAWrongDraftThatATrusteeHasSigned`, seen failing, and `TestKeysAtHandFinishASoundDraftOfAnEarlierRelease`.

**Cost.** None, since the run goes on with that audit.
