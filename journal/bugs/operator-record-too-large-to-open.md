# Trustees signed a record too large for any program to read

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A ruling that voided 445,000 changes by name gave a record of over 32 MiB. The ledgers then refused any other.

**Cause.** The record was never compared with the limit on a trust file.

**Fix.** A record may take half of the room that the trust file has left, which leaves some for later epochs. A lower bound is checked
before the fence, and the true size before anyone signs.

**Test.** `TestABadKeyURLOrRulingIsRefusedBeforeTheFence`.
