# Leads that nobody has followed

Models acting as testers or fixers of releases 0.5.0 to 0.7.0 left these. Each comes from reading, or was seen once. None is a reproduced bug: those are in [bugs](bugs/README.md).

## Nodes

- On a slow disk, `keepPersisting` can leave an open round unsynced for 10 s.
- A sealed huge chunk is slow to serve: a backup took 20 s against 14, and changes that were sent again timed out beside one.
- `FindQuarantine` raises its limit for as long as two nodes send endless lists and no true one answers. `logstore.inside` reads huge entries whole under a false mark of a hole.
- Behind a load balancer, `/v1/head?at=` gives 404 at a replica that is slightly behind: 11 of 120,000 lookups failed. The manual promises no load balancer.
- One run with the leader on a thin link saved no write for 160 s. Its logs were lost, and eight repeats did not show it. It was before followers sampled each other's links.
- A shaper that allows bursts could fool that sample into toppling leaders.
- With stock witnesses, a survey may hear too few to cover every saved update: 19 of 40, of which only 4 need have signed it. From reading, replicas on old disks could then join and serve old reads, with their true age, if those 4 lie and the mirrors are silent. They could save no rival, since its quorum needs an honest witness that signed the update.
- A feed to a lagging mirror showed no progress for its first 30 s.
- The fix for pages that stay cached after a failed fsync has no test that causes the fault.
- `Documents.Get` shares a lock with `Put`'s fsync, so a hung disk could hang reads of documents.
- With two replicas down, a stranded witness's longer lost round may keep a restarted third from joining (`machine.Witnessed`).
- Pings to mirrors use the HTTP proxy setting, and uploads seem not to.
- If one read of a key file hangs for good, later reads of that key wait behind it until a restart, even after a remount.
- An `upkeep` through a follower with a slow disk once exited 1 after its fence. The next run completed.
- A proxy that resets the connection, or answers 400 or 403 for a large body, never makes a leader send it in parts.
- Repairing a lost round needs a quorum of witnesses that are not stock.
- Not tried: a forked `--seed`, `?until=` across holes and rewinds, hand-overs from the archive's timer, `--tls-proxy`, and replicas' clocks on real processes.

## Nodes: tried, and not a bug

- With 4 of 8 witnesses answering after 6 s, writes are refused for about 25 s, as a run on real processes confirmed. A leader must refuse within 2 s in an outage, and can tell slow witnesses from one only after two rounds. From then on a change that breaks a rule was refused at once and with its reason. Good ones were saved, or reported unknown after 8 s.
- A mirror's count of unnamed documents keeps those of a dropped round, by design: they stay on its disk, and to release them would let the log key fill that. A mirror sees only committed rounds, which are dropped only when they are lost. The room would take 128 lost rounds of the largest size, with no restart and no new epoch. This is from reading.
- `stored.Node` reads all pass through `Source.request`, which gives each 10 s.
- A mirror that is stopped on a full disk exits 1 only if it has a whole chunk that it cannot seal. That error is true, and the entries stay in the tail. With none, it exited 0 on a full tmpfs.

## Recovery and audit

- A sale of many adjacent holdings under one large record is charged 4 × holdings × cell size, though it leaves only a tombstone. Not run.
- A scan under a draft that stops in a closed epoch tells the user to run `--scan`. Not run.
- Creates that stand, with deletes that a voided sale defeats, grow the state uncounted. Not run.
- The witnesses' denial of a round may show in one run and not in the next, so that a ruling is asked for again.
- A `since` may still resolve early if ten witnesses have nothing from before it, and fewer than ten of those that are up do.
- A mirror that takes one byte of verdicts every 29 s may keep a `recover` without a quorum from ever refusing. `Hold` tries all 32 blocks after its source has frozen.
- `unsaved/` may bring back a tail that `--skip-mirror` was meant to drop, and keeps no document that only the lost mirror had. Not tried: a crash between removing and renaming it, and workers with it.
- In one of six runs after a flood, on a very busy machine, `recover`'s offer did not name a silent mirror's round.
- `keep_root` is checked only when the answers settle nothing. `settled` checks the size alone.
- A replica that `trustee check` cannot read in time is passed over without a word, and no replica is asked about a round that the record does not name.
- A liar may show a round only to the trustees, or only after one has signed. An old backup may end inside a real hole.
- Edits to tables just under 32 KiB count nothing towards the replay's allowance: 60,000 took 14 s. A kept decoy may use up the search for swollen paths in fresh audits, and not in resumed ones.
- Under a draft, a plain audit may replace a scan's `too_large` with `left_to_scan`, and `too_large` may outlive its draft until seals are next checked.
- For a certified stretch, `floodedAt` may count verdicts that only the draft causes.
- `Doubts.edit` may miss an edit that is an order only without the ruling, on a holder over 32 KiB.
- One early void puts the check of the rest of its epoch's seals on one core, with no progress saved.

## Recovery: tried, and not a bug

- **A draft that was made while the other side of two openings was silent.** With 15 witnesses and a mirror on the other opening, silent for the draft and back for the signatures, the record opened and gave nothing up. That is right: 15 and 9 liars cannot have saved anything. A second look would come only after the trustees have signed. [Limits](../docs/limits.md#availability) has what liars can add.
- **An honest sale in the last round that has since expired.** If the round was saved, or 12 witnesses had it, nothing was refused. With 5 of the 25 that answered, and a mirror down, the recovery was refused and told to bring more witnesses online. Those 5 may all be liars, so nothing dates the sale. With the rest online it finished, without that round.
- **`backup check` hashes a sparse file to its end.** 2 GiB took 5 s, and the backup was then refused. A file's hash needs all of its bytes, and whoever can add the file can list it in a manifest. It costs only time.
- **The cut-off in the certificate's `Publish`** has a test: `TestAFrozenMirrorDoesNotHoldUpACertificateThatAQuorumTook` fails without it.

## Recovery and audit: tried, and not a bug

- The search for `swells-answers` does not count work on holdings. With 100 wide changes over 2,000 and then 8,000 holdings, a replay took at most five times as long with the search as without, at either size. So it repeats what the first pass has paid for, and a ruling that voids the changes spares both.

## Tests

- `TestOneBadChangeDoesNotSpoilItsBatch`, `TestALeadersKeyFileThatHangsDoesNotStopARotation` and `TestCoordinatorNeedsNoCopyOfItsOwn` can fail if their whole process is stopped for 3 s. None has failed otherwise since its last change.
- Without `-count=1`, `go test` keeps a log of opened files, which a test that limits file sizes once broke in `logstore`. `make test` gives that flag.

## Clients

- A draft that only the seller signed, and the buyer withdrew, passes `watch` if an intruder logs it. A live watch may not take back a sale inside a lost chunk.
- A forged transfer of 0.0.0.0/0 may make `watch --from 0` hold every IPv4 change in memory.
- If a replica's head is behind a `watch`'s position, the watch discards the position's contacts, which costs a read of the whole log.
- An altered list of contacts that a `watch` believed at its first run outlasts the recovery that repairs it.
- A forged `pool add` over members' blocks may make `watch POOL` flag their honest changes, even after the recovery.
- A `watch` that lacks its position's list of numbers, and is stopped after its first turn while it reads back, may print the old entry with a newer epoch. That could skip entries after a branch was given up.
- `lookAtUndone` may outlast the 10 s for which a running `watch` holds events.
- From half of a scan's time on, all replicas share a slow link.

## Clients: tried, and not a bug

- **A noted change that meets a lasting conflict stays at status 3.** It does: on real processes a sale and a record's creation were lost on the way, another memory gave the numbers back, and a rerun of each exited 3 with the rule's reason. `--afresh` went ahead.
  Only `saved` or `final` may end a doubt: a plain refusal speaks for one submission, and a history can leave an entry out. To end it sooner would take a proof that the change is not in the log and never can be. The guide said that a rerun settles it, and now says when it does not.
- **`change withdraw` and an unproven history.** [It reads the log](bugs/client-withdraw-believes-a-history.md) once none of the buyer's holdings dates from the sale. The lead was older than that fix, and `lost/hidden` of `TestMembersDoTheirDailyWork` covers it.
- **`record sync` over a write that the same key makes at that moment.** After an unknown step, an edit or a creation was sent before and after the sync's request, drafted before and after its plan, with and without `--prune`.
  Each time one of the two was refused, or the registry was as if one had run after the other. A sync that goes second writes its columns, and prunes what its file lacks, as it is asked to.
- **A restoration keeps a recovery from bringing back a field that a thief removed.** That follows from the rules, and was not run: a creation replaces the record, and the member signed it. If the thief deleted the whole record, no other change can make it again, and the sync cannot know what it had. The members' guide now says so.
- **429 for an honest address.** With a leader that reported 40,000 reads for a saved change, nothing waited. With 100,000 or a million, the client had its receipt from another replica at once, or from a lone one after 1.2 and 5.1 s. That is the documented limit.

## Tried, and not a bug

- Checking seals under large records costs the same for each sale, however many there are. Under 60 records of 32 KB, a sale that cuts them all allocated 11.8 MB among 300 and 11.7 MB among 900,
  in a heap of about 100 MiB, and took 26 to 42 ms on a very busy machine. That is slow, but in proportion, and a recovery does not wait for it. Wide changes were not tried there.
- Workers' lists of bad signatures are bounded, by reading: the coordinator keeps at most 4,096 for a span and 4,194,304 for a replay, and past that checks them again.
