# The checks of the promises for 0.20.0

A model that wrote none of the product ran [the recorder](../recorder/README.md) with 5 replicas and 3 mirrors. It later made one fix, named below.
The machine had 32 cores and was shared, at a load of about 80 to 280. These are all the runs. None was repeated to make it pass. [Those on separate machines](separate-machines.md#again-for-0200) have their own entry.

## What is promised

[The list for 0.19.0](promise-checks-0.19.md#what-is-promised) stands, and is checked by the same episodes. The brief and [the manual's table](../docs/promises.md) are unchanged. These are new:

| Promise | Checked by |
|---|---|
| A mirror's dense cache changes no answer, and may be lost at any time. | Only on separate machines: the recorder's own links are too quick for the dense form. |
| An operator without room for the log does not download it again after a loss of power. | On separate machines |
| A follower may answer on the word of the mirrors or replicas, and still never goes back. | `followers`, `no-witnesses`, and the storms |
| A node serves the entries behind a damaged one, and nodes heal each other. | `disk-storm`, `rot` |
| A bundle or a sync waits for a change that may still arrive. | `-clerks`, in part |
| An interrupted first audit goes on. `recover --wait` waits out a missing quorum. Far nodes catch up on a narrow link. Large documents cross one. A thousand witnesses. Edits of a ruling. A proxy's share of the searches. | No |

## The runs

Each is `recorder/run -reads 60 -updates 30` and the flags below. `OLD14`, `OLD17` and `OLD19` hold those releases' programs. "Late" is the recorder's own slowest round trip.

| Run | Programs | Witnesses | Flags | Operations | Violations | Late |
|---|---|---|---|---|---|---|
| a | cddd8e04 | 40 | `-staff -from OLD19 -faults upgrade,bad-witnesses,sitting,mailbox-upkeep,storm,mailbox-robbery,site,sat-recovery` | 27,377 | **1** | 0.13 s |
| b | cddd8e04 | 40 | `-from OLD17 -faults upgrade,sitting,no-witnesses,mailbox-upkeep,mailbox-robbery,no-mirrors` | 18,410 | 0 | 0.06 s |
| c | cddd8e04 | 40 | Every episode once | 262,319 | 0 | 0.10 s |
| d | cddd8e04 | 7 | `-tls -staff -doctor -faults hangups,hold,sitting,mailbox-upkeep,recovery,sat-robbery`: all 119 doctored records were caught | 12,834 | 0 | 0.05 s |
| e | cddd8e04 | 40 | `-from OLD14 -faults upgrade,sitting,mailbox-robbery,hangups,three-down` | 18,181 | 0 | 0.05 s |
| f | cddd8e04 | 7 | `-power -faults power,crowd,sitting,power-recovery,rot,power-upkeep,all-old-mid-round,checked-recovery,delivered-recovery` | 16,641 | 0 | 0.05 s |
| g | 33aba863 | 40 | `-seed 2001 -duration 7m -staff -erasure` | 205,213 | **16** | 0.08 s |
| h | 33aba863 | 16 | `-seed 2002 -duration 5m -clerks -wild -nginx` | 124,802 | **3** | 0.03 s |
| i | 33aba863 | 7 | `-followers 0 -faults mirror-misses-a-roster` | 17,998 | **3** | 0.02 s |
| j | 33aba863 | 7 | As i, with `CONTROL=1` | 3,329 | 0 | 0.01 s |
| k | 0.19.0 | 7 | As i | 17,930 | **3** | 0.01 s |
| l | 0.17.0 | 7 | As i | 3,189 | 0 | 0.02 s |
| m | d89e86ba, with the fix | 40 | `-faults mirror-misses-a-roster,shift,shift` | 21,416 | 0 | 0.02 s |
| n | 1aec7834 | 40 | As a | 19,588 | 0 | 0.05 s |
| o | 1aec7834 | 40 | As b, and then `mirror-misses-a-roster,shift` | 36,614 | 0 | 0.04 s |
| p | 1aec7834 | 40 | As e | 17,939 | 0 | 0.02 s |
| q | 1aec7834 | 7 | As d: all 119 caught | 15,450 | 0 | 0.06 s |
| r | 1aec7834 | 40 | `-seed 2003 -duration 4m` | 37,508 | **3** | 0.05 s |
| s | 1aec7834 | 7 | As f | 16,202 | 0 | 0.01 s |
| t | 1f2367f9, with the checker's last change | 40 | As d: 118 of 119 caught | 15,901 | **2** | 0.02 s |

## The violations

**Runs h, i and k: [a mirror that slept through a new roster never rejoined](bugs/mirror-misses-a-new-roster.md).** That was new in 0.19.0, and is fixed.

**Runs a and g: the [known loss](../KNOWN-ISSUES.md) of a document whose erasure the trustees had passed on, and a ruling then voided.** Each had two such documents. With a source away, `recover` cannot tell them from unread ones, and exits 6 after the epoch has opened, as its manual says.
In run a the next try ended with "2 missing". In run g the source stayed away, so the recorder never started the new replicas, and the other 15 violations follow from that. Its two documents had been lost at earlier recoveries: so such a loss makes every later recovery wait for all its sources.

**Runs r and t were only of time, and their cause is not shown.** In r, three writes had their outcome after 12 s, where 11 are allowed: their replica had answered nothing for 4 s, and had no leader. In t, 35 of 279 edits took over 2 s, and up to 6.7, with no fault but SIGHUPs. One replica took its signal 2 s late. The doctored record for slow writes then added no violation, which counts as the second.
The recorder was not late in either. But the kernel showed the machine short of memory both times, as in [a rehearsal](separate-machines.md#again-for-0200) with 230 such violations. Servers and audits ask for huge pages (`memory.Expect`), the recorder does not, and this kernel compacts memory inside such a page's fault. It counted 81,000 such stalls in those 35 minutes. The next step is to run one load under that pressure, with and without the advice.

## Checks that had become looser

Commit 0e188164 was to make six checks as strict as at a50d3191.

| Check | Verdict |
|---|---|
| A doctored case with nothing to spoil | As strict. Only cases that came later, and attached runs, may lack one. |
| "Type the words" | Excused only after two drafts of one statement, as [the manual](../docs/trustee.md#in-an-incident) allows. Two drafts of a fence also excuse it at the record. |
| The words within a minute | As strict |
| A stalled meeting | As strict |
| An answer in an old wording | [Its specification](../docs/spec/answers.md) allows status 3. But another doubt could hide behind that one. Mended. |
| A queued reader of a long log | It still gained time for its documents. Mended: each node now shows its log and documents before it queues. |

Every commit since 0.19.0 that removed a line of a test, load or checker was read too.

| Commit | What changed |
|---|---|
| bdcb3271 | It overwrote a test's file. d79f3b70 put the test back. |
| 786612c5 | An update that the load sends late has up to twice `--timeout`, and one never sent counts as `updates_unsent`. So "none unknown" must be judged on the sum. Latency still counts from the planned time. |
| 00c98ef0 | A scan must still read a tile that always takes 100 s, but one of 2 MB, and no longer a small one. |
| 95d05503 | A leader among silent cosigners now resigns after 8 s, not 5, and its scenario says so. |
| dcd08a5f | A follower's known issue of a kill in mid-round is narrowed to a round that half of the witnesses have. It also dropped the case of a directory that may be a round old, which a second reader noticed, and which is back. |
| 8137655c | A feed that drags now takes 2 s in its test, and not just under the limit that the fix removed. The demand is the same. |
| The recorder's `wasRecoveredFrom` | It explains one more kind of refusal, for [a reason that a run showed](separate-machines.md#again-for-0200). A second reader, also a model, found that it can excuse no loss. |
