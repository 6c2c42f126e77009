# A mirror that had moved could not hand its documents to its successors

**Found by** a model acting as tester of the fixes to documents. In 0.11.0? No: the fix of ops-unsigned-address-gets-documents caused it.

**How it showed.** The mirrors were behind proxies at unsigned addresses, and an upkeep replaced them. The new ones never got the personal data that only mirrors keep, though the old ones were up.

**Cause.** A node proved only its address in the newest epoch, and a dropped mirror has none there.

**Fix.** It proves its address in the last epoch that had it.

**Tests.** `TestDroppedMirrorProvesOnlyItsLastAddress`.

**Cost.** None.
