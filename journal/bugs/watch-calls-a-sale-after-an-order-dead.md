# `watch` calls an honest resale dead, if trustees signed a purchase from a seller without last resort

**Found by** a model acting as tester of the clients.

**Promise.** M30; "The rules decide". 0.6.0 flags nothing. Low.

**How it showed.** the seller enrolled with `--last-resort=false`, so the purchase is an order only for its buyer, and keeps its own stamp. A resale drafted with it is saved, the audit is clean, and `watch --from 0` flags it `dead`. `CONTROL=1`: no trustees sign.

**Cause.** client/watch/trial.go `tryAfter` gives `others` LastResort true (a comment says so), and the purchase gets the highest stamp. The docs do not mention it.

**Fix.** The trial has the seller's last resort. The registry's word alone would let an intruder pass a dead sale, so a seller counts as having none only if its history shows the enrolment, whose ID is the seller's.

**Test.** `TestAResaleAfterAnOrderIsDeadOnlyIfItsSellerHadLastResort`.
