# The checks of the promises for 0.13.0

A model that wrote none of the code ran [the recorder](../recorder/README.md) on affc53e8. Up to 45c0b076, only documents changed after it.
Each scenario ran once, both at the same time, on 18 cores of a quiet machine, with 5 replicas, 3 mirrors and 3 followers. Each took under three minutes.

| Scenario | Operations | Violations |
|---|---|---|
| 40 witnesses: storm, upkeep, robbery, leader-mid-step, restart-all, leader-cut-from-cosigners, pause, no-witnesses, recovery, storm, site, storm | 48,586 | **2** `false-alarm` |
| From 0.12.0, with 16 witnesses: upgrade-storm, upkeep, recovery | 30,007 | 0 |

Of the submissions, 90 and 56 ended as unknown. No check of P1 to P5 failed.

## The two false alarms

**A follower that is killed within 30 s of a recovery raises the old alarm again when it starts.** Two of the three did so, 21 s after they had followed the robbery's recovery. The alarm named the real forgery, showed in their status, and ended after 0.3 s.

A follower saves its position a second after it starts, and then every 30 s, even if it has passed a recovery (`keep` in `internal/follower/store.go`). `resume` judges the stored alarms by that position's trust chain, which lacks the recovery. Both were killed about a second before their next save was due. The third had started earlier, and raised no alarm.

It was [fixed later](bugs/killed-follower-raises-a-settled-alarm.md). Neither function has changed since 0.12.0, which was not tried.

The record has no wrong answer, and neither follower logged that it was current until it had reached the new epoch. By the code, one whose upstreams stay away would keep the alarm, and might answer from before the forgery, although it has served later checkpoints: in an alarm, `keepCurrent` ignores its floor. That was not tried.

## Not judged

The recorder's list has every promise of the brief, and every row of [the manual's table](../docs/promises.md). It does not name the handover of a limping leader, or orders that were held back. It does not check scale: 600 million changes, the witnesses' storage, or 5,000 transfers that hang on one forgery.

Neither run had `-power`, `-tls`, `-staff`, `-clerks`, `-erasure` or `-doctor`, nor stock witnesses, wrong clocks, a trustees' cut or hole, or a log with segments.

## In short

Two runs of affc53e8 had 78,593 operations: random faults with 40 witnesses, and an upgrade from 0.12.0 with an upkeep and a recovery. No check of P1 to P5 failed. Two followers raised a [false alarm](../KNOWN-ISSUES.md).
No run had wrong clocks or stock witnesses. The journal has [these runs](promise-checks-0.13.md), and [earlier ones](promise-checks-0.12.md) with TLS and loss of power.
