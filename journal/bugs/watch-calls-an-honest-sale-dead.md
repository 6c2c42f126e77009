# A resumed watch called an honest sale a theft

**Found by** a model acting as tester of the clients.

**How it showed.** A sale, a buy-back and a resale were drafted together, and saved in turn with a watch between. The resale was flagged as dead.

**Cause.** The position had only the earlier sale's index, and the watch compared the resale's stamp with that. The rules compare stamps.

**Fix.** The position keeps each sale's stamp, and [the rules judge](watch-excuses-a-replayed-order.md). No release had written the old form.

**Test.** `TestSalesThatWereDraftedTogetherAreNoTheft`.
