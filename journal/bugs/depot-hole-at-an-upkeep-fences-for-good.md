# A lost tile at the latest record's head could not be given up

**Found by** a model that tested the operator's tools, in 0.13.0.

**How it showed.** Every copy had lost the block in which the latest upkeep's head ended. `recover` fenced, and was then refused with no `give_up` and no cut.

**Cause.** The search for a head, a trustee's check and a certificate each wanted a consistency proof from that head, the floor. It takes hashes inside the lost tile.

**Fix.** `Testimony.ShowsFloor` is the one judgement for all three. An honest witness votes for and cosigns nothing in an epoch without that very proof. So if the floor ends inside a hole, it is enough that the head contains later answers of more witnesses than may lie, or that two or more mirrors escrowed it. A record must give that hole up in public, so a drafter cannot just withhold the proof. Hashes that show another floor still refuse the head. An upkeep gives nothing up, so it is still refused, before its fence.

**Cost.** Programs up to 0.13.0 reject the draft and the certificate of such a recovery. Mirrors of those releases cosign its opening, but then refuse its certificate, so `certificate get` fails until one is upgraded and `certificate publish` is run.

**Tests.** `TestAHoleAtTheFloorLeavesAHeadAndCuts`, `TestOnlyALostFloorNeedsNoProof`.

## Still open

[No cut goes behind the latest record](cut-none-behind-the-latest-record.md).
