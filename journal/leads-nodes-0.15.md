# Leads on nodes, followed in making 0.15.0

A model tried these, from [the leads of 0.14.0](leads-0.14.md) and the manual's caveats.

| Lead | Outcome |
|---|---|
| A mirror said `complete`, and its backup lacked verdicts | Reproduced in a test, and [fixed](bugs/complete-is-said-too-soon.md) |
| A replica says `complete` of an old seed | Reproduced with an old disk, and fixed likewise |
| Q15: pages stay cached after a failed fsync | Refuted, on ext4 over a loop device whose image had no room. After a plain fsync failed, all 8 MiB were read back from the cache, and none from the disk. After `durable.Sync` failed, none were read back. No test repeats that, since it takes a loop device. |
| Q15: the check for rot reads the page cache | Reproduced, and [fixed](bugs/daily-check-reads-the-cache.md) |
| A suspended leader dates a hold early | Reproduced in a test that moves the clocks, and [fixed](bugs/hold-is-dated-early.md). No machine was suspended. |
| A wrong clock confirms a hold that is over | Reproduced, and [bounded](bugs/hold-is-dated-early.md) by the last cosigned time |
| A thawed replica serves old answers for up to 5 s | Refuted for a freeze of over 5 s, by `TestAThawedReplicaAnswersNothingFromBeforeItsFreeze`. By reading, it holds for a shorter one, which counts as the lag that any replica is allowed. A lower bound would refuse reads whenever a machine is starved. Left so. |
| A replica that starts alone serves its old state in RDAP and WHOIS | Reproduced, and [fixed](bugs/lone-replica-shows-old-rdap.md) |
| `backup check` only warns of a backup from before a recovery | Reproduced, and worse: it did not warn. [Fixed](bugs/backup-check-passes-a-closed-epoch.md). |

## A member's erasure stays at the mirrors and in backups

It leaves the mirrors once the trustees pass it on, and backups when they expire. No safe fix exists, for this reason.

Take two histories. In one a member signs an erasure. In the other a thief signs it, with the member's key, and a ruling voids it months later. Until that ruling,
every node has been sent the same bytes. The first wants the data gone, and P3 wants it back in the second. The replicas may all be hostile, so only the mirrors can keep it for that. Whatever deletes it in the first history deletes it in the second.
Somebody must vouch that the key was the member's, and that is what the trustees' weekly statement does.

| Idea | Why it fails |
|---|---|
| Mirrors erase after a delay | A theft may stay hidden for months, and nothing else becomes final by age. A delay that long is slower than the weekly statement. |
| The registrar countersigns | Its key is among those that are taken to be stolen. |
| Encrypt each document, and destroy its key | It moves the question to who may destroy that key. For backups, it also makes a restore depend on a store of keys that has no backup. |
| Mirrors seal erased data to the trustees | The data still exists, and the trustees would have to decrypt in a recovery, with keys that may have been replaced. |
| A new backup of a mirror leaves out what members erased | Every earlier backup has the data anyway, so this gains a week at most. It loses the data for good if the key was stolen and that mirror's disk fails. |
| An erasure edits old backups | They are signed, and kept offline so that an intruder cannot reach them. |

Meanwhile a mirror gives the data only to the keys of the log, the other mirrors, the trustees and its operators. A replica that is restored from a backup erases it again, since it takes the erasure from the mirrors.
