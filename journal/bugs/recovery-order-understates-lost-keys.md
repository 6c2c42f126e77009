# Trustees were told that an order removes one key, however many it removed

**Found by** a model acting as tester of the recovery.

**How it showed.** A holder with five keys was said to lose one.

**Cause.** The briefing proves one contact of each holder, and that page was counted.

**Fix.** It says that the holder loses all its keys. A count would need a proof of every contact in a file that is mailed.

**Test.** `TestTheOrdersSignaturesOutliveARefusedRun`.
