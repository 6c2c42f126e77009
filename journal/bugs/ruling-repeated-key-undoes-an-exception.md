# A key named twice in a ruling lost its exceptions

**Found by** a model that tried rulings with repeated items on the real programs.

**How it showed.** A ruling had a key stolen with an exception, and the same key again without, as when two people's lists are joined. The excepted change was voided,
while `trustee check` printed that the key's signatures "still count" in that entry.

**Cause.** A signature is discounted if any theft of its key covers it, which earlier recoveries' rulings need. Nothing compared the items of one ruling.

**Fix.** An audit or a recovery refuses a ruling in which one item undoes another's exception. A repeat that changes nothing is still taken, and a drafted record is read as before.

**Test.** `TestNoExceptionIsUndoneByAnotherItemOnTheSameKey`.
