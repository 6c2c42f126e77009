# `verify --certificate` exited 0 for answers that the recovery undid

**Found by** a model acting as tester of the client.

**How it showed.** A lookup whose forged field was followed by an honest edit passed, and so did every RDAP and WHOIS answer.

**Cause.** Only the last change to each part was judged, and readings were not judged at all.

**Fix.** Readings are judged by their proofs' origins. A certificate can show that an answer was undone, and never that it stands, since a verdict does not say what its change was about and a sealed state may be false. So every other answer from before the recovery gets status 3, and so does a receipt that may be of a branch that was given up. A partly applied origin counts only at the numbers that were skipped.

**Test.** `TestACertificatePassesNoAnswerThatItsRecoveryUndid`.
