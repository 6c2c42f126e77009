# `watch` calls an honest resale dead, if trustees signed a purchase from a seller without last resort

**Found by** a model acting as tester of the clients.

**Promise.** M30; "The rules decide". 0.6.0 flags nothing. Low.

**How it showed.** the seller enrolled with `--last-resort=false`, so the purchase is an order only for its buyer, and keeps its own stamp. A resale drafted with it is saved, the audit is clean, and `watch --from 0` flags it `dead`. `CONTROL=1`: no trustees sign.

**Cause.** client/watch/trial.go `tryAfter` gives `others` LastResort true (a comment says so), and the purchase gets the highest stamp. The docs do not mention it.

**Open.** It was found too close to the release for a safe fix, and none was tried. An idea: learn the seller's last resort from its history, and give it to the trial.

**Test.** The script [`watch-calls-a-sale-after-an-order-dead`](../../internal/e2e/known/testdata/watch-calls-a-sale-after-an-order-dead/run).
