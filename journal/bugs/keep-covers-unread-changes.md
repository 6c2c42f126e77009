# `--irregular keep` covered changes that were logged after the trustees read the list

**Found by** a model fixing [the undated sale](escrow-half-cosigned-round-forces-a-lapsed-sale.md).

**How it showed.** An audit listed one irregular change, and the trustees chose to keep it. The intruder logged another before the fence, and `recover --irregular keep` certified both.

**Cause.** The decision named no list.

**Fix.** The directory notes how far its latest findings go. In a recovery, `keep` covers only changes below that. A later one is refused once, and so listed.
In a directory with no findings since the last recovery, `keep` still covers all: nothing there tells which list the trustees read.

**Test.** `TestKeepCoversNoChangeThatWasLoggedAfterTheTrusteesReadTheList`.

**Cost.** One more run of `recover` in that case. `irregular.json` has a new key, `listed`.
