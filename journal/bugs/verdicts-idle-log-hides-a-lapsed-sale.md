# On a quiet log, a sale that lapsed any time ago raised no alarm

**Found by** a model acting as tester of the fixes to irregular changes.

- **Kind:** WRONG (the new manual admits it)
- **Needs:** the log key, and an expired signed sale
- **Promise:** R11 and R14 of 0.11.0
- **Trigger:** Nothing stalls. Fewer than three rounds are saved between the expiry and the sale.
- **Got:** It is listed, and stops a recovery, but `audit` exits 0.
- **Cause:** 74b3a72b takes it for a stalled round. Witnesses retain nothing of the idle refreshes that would refute that.
- **In 0.11.0:** No, but any member could raise a lasting false alarm there.
- **Runs:** 2 of 2 on eab466ff. `CONTROL=1` passes.

**Fix, for a running monitor.** It already read each source's newest checkpoint every 5 s, and now keeps their sizes and times. A leader completes at most one refresh and two rounds between a change's admission and its own round.
So if ten fully cosigned checkpoints lack the sale and are dated after its expiry, no stall explains it, and the alarm is `irregular`. That takes about 50 s. The bound comes from reading the leader's code.

**Test.** `TestFreshCosignaturesTellAnIdleLogFromAStalledRound`. With the real programs, a sale that was logged after 66 idle seconds raised no alarm before, and does now.

**Fix, in 0.15.0.** A leader refuses a sale in its last two hours, and [every sale that is dated after its expiry](../lapsed-sales.md) raises the alarm. `TestASaleThatLapsedOnAnIdleLogRaisesAnAlarm` was an expected failure.

## Why no fix seemed to exist

Take a sale that expires at T, after the last saved round. In one history an honest leader admits it just before T, and its round stalls for an hour. In the other an intruder holds it for that hour, and then logs it.
The entries, the trees and the time of each tree's first cosignature are the same. The first must raise no alarm, since any member could otherwise raise a false one, and the second must.

Only the refreshes of that hour differ, and an intruder with the log key can withhold those from before T. Then no witness or monitor sees any difference. What follows is about an intruder who does not.

An audit, or a monitor that was not running then, has only the log and the witnesses' rows. Those are the same for an honest round that stalled from before the expiry, so no rule over them can alarm at one alone.
It would take witnesses that store and sign when they last refreshed each size, which is a new format of their rings and of their answer. That was not built.
