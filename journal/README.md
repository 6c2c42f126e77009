# Journal

Each entry records a design decision: the problem, the options tried with their figures, and why one was chosen.
An entry describes the code of its day, under the names of its day. The [manual](../README.md#documentation) describes the product now.

Commits are named by their hashes. Those between 0.17.0 and 0.18.0 were lost, and their work is 50a2b98a. The baseline for speed is f0f8fe5. Two experiments were kept only under the tags `sorted-sum` and
`reserved-tombstones`, which are lost, so their figures in [signatures](signatures.md) and [replay](replay.md) cannot be reproduced.
"The design" is the plan from which the first version was built. It is not in the repository, and an entry that departs from it says what it asked.

[Bugs](bugs/README.md) has an entry for each bug that testers found in a release, or in its fixes. [Leads](leads.md) and those of [0.12.0](leads-0.12.md), [0.13.0](leads-0.13.md) and [0.14.0](leads-0.14.md) have what they had no time to follow.

## Rules and state

- [The shape of the rules](rules.md)
- [Rank: version 3 of the rules](rank.md)
- [Version 4 of the rules](rules-4.md)
- [Merges, in version 5 of the rules](merges.md)
- [Moving a displaced edit or page aside, in version 6 of the rules](moving-aside.md)
- [Version 7 of the rules: the design](rules-7.md)
- [Version 7 of the rules against the reference model](rules-7-model.md)
- [Version 8 of the rules](rules-8.md)
- [AS sets in the fast replay](replay-of-sets.md)
- [What cannot be fixed under old rules, or in an epoch of the old kind](old-rules-and-old-epochs.md)
- [What the fixes of 0.12.0 cost](cost-of-0.12.md), and those of [0.13.0](cost-of-0.13.md) and [0.14.0](cost-of-0.14.md)
- [The checks of the promises for 0.12.0](promise-checks-0.12.md), [for 0.13.0](promise-checks-0.13.md) and [for 0.14.0](promise-checks-0.14.md)
- [The fault runs of 0.14.0](fault-runs-0.14.md)
- [Promises of 0.4.0 that left the guides](promises-of-0.4.md)
- [The tests of 0.11.0 that are gone](tests-gone-since-0.11.md)
- [Irregular changes](irregular.md)
- [Which irregular changes are in doubt](doubt.md)
- [The state is its own Merkle trie](state-trie.md)
- [Judging the verdicts with a reference model](reference-model.md)
- [Version 8 of the rules against the reference model](rules-8-model.md)
- [No more writes in the old ways](old-ways.md)
- [Attack on version 8 of the rules, before 0.15.0](attack-rules-0.15.md)

## Trust and evidence

- [The trust file, and what keeps an old epoch closed](trust-file.md)
- [The witness: history, relearning and slow peers](witness.md)
- [What a mirror demands, and how it leaves a dead branch](mirror.md)
- [A mirror cuts its log only on proof](rewind.md)
- [An upkeep's head](upkeep.md)
- [What a give-up keeps](give-up.md)
- [The round that the fence cuts short](open-round.md)
- [Giving up what may have been saved](giving-up-in-doubt.md)
- [The signed records decide an archive's epoch and holes](records-decide-holes.md)
- [The saved log decides erasures](erasures.md)
- [Unread is not absent](unread.md)
- [A full link is not a slow source](narrow-links.md)
- [Reading the log once](reading-once.md)
- [A replay says what it went without](gaps.md)
- [An earlier quarantine counts only by its root](quarantine.md)
- [Which seals were checked](seals.md)
- [Seals on the way](seals-on-the-way.md)
- [What bounds the replay without the ruling](counted-allowance.md)
- [What comes after an audit](after-an-audit.md)
- [Simulating the rules of evidence](simulation.md)
- [Review against the threat model](review.md)
- [Reading the code against its standards](standards.md)
- [What a base holds](bases.md)
- [The third version of the record](record-v3.md)
- [Sittings, and how a base reaches the mirrors](sittings.md)
- [What a vouch is, and when it counts](vouches.md)
- [A second verifier of bases](bases-model.md)
- [The mailbox: signed slots at the mirrors](mailbox.md)

## Audit and recovery

- [Decisions in audit and recovery](recovery.md)
- [Stitching a log from copies that are all wrong somewhere](stitching.md)
- [Resuming a recovery, and using its directory again](ceremony.md)
- [Recovering from a flood](flood.md)
- [Huge chunks](huge-chunks.md)
- [From suspicion to serving](incident.md)
- [Working out a ruling: leads and signed disputes](disputes.md)
- [A holder asks for each undone change](drafts-on-request.md)
- [Splitting the recovery and the replay's job](five-steps.md)
- [A margin in place of counting rounds](lapsed-sales.md)
- [Leads on audits and recoveries, followed in making 0.15.0](leads-recovery-0.15.md)
- [Two leads about a recovery's lists](leads-rulings-0.15.md)
- [One decision for each entry of a ruling](one-decision-for-each-entry.md)
- [Attacking the five steps, and the end of the old ways](attack-recovery-0.15.md)
- [An attack on rulings, cuts, lapsed sales and notices before 0.15.0](attack-rulings-0.15.md)
- [The trustee's cold check](cold-check.md)
- [Attending: one command for a trustee](attend.md)
- [Proposals: what the commander posts](proposals.md)
- [A newcomer's trial of the runbook](newcomer-trial.md)
- [Which waits for a frozen cosigner are needed](frozen-cosigners.md)

## Recovery's speed

- [The baseline](baseline.md)
- [Checking 600 million signatures](signatures.md)
- [The sum over the signatures' points](sums.md)
- [Hints in place of square roots](hints.md)
- [The segment format](segment-format.md)
- [Moving chunks as they are stored](stored-chunks.md)
- [Documents after writes resume, and time until whole](documents.md)
- [Checking documents again without downloading them](document-tokens.md)
- [The scan: one pass over a stored chunk](scan.md)
- [Replaying on all cores](replay.md)
- [The replay as stages](stages.md)
- [Holders and holdings at the speed of a fleet](holdings.md)
- [Slow shapes, memory and the cache](shapes.md)
- [The time before and after the scan](finish.md)
- [Many records](many-records.md)
- [Why a change costs more on 32 cores](many-cores.md)
- [A cold recovery, stretch by stretch](cold-recovery.md)
- [The last tenth of a cold recovery](cache-misses.md)
- [Spreading a recovery over small machines](workers.md)
- [What workers send one another](shuffle.md)
- [What is left on the coordinator](coordinator.md)
- [Workers under a ruling, and from saved progress](workers-under-a-ruling.md)
- [Seals on workers](seals-on-workers.md)
- [One pass for a ruling](ruling-fork.md)
- [A directory that has audited is prepared](prepared-directory.md)
- [One state on disk, and differences from it](shared-states.md)
- [A state costs what changed](state-differences.md)
- [History on a new replica](history-from-mirrors.md)
- [A recovery that stands by](standing-by.md)
- [What a recovery hands on](reach-of-new-nodes.md)
- [What can bound wide changes](wide-changes.md)
- [Three shortcuts cut, and one kept](fewer-shortcuts.md)
- [Attack on the memory limit and the Raft log's reserve, before 0.15.0](attack-memory-0.15.md)
- [Keeping a replay within its memory](memory-limit.md)
- [What 0.15.0 removed, and what it costs](cost-of-0.15.md)
- [Where the time goes in the board's incident](where-the-time-goes.md)
- [Keeping slow links out of the write stop](slow-links.md)
- [A ruling builds no state](cost-of-a-ruling.md)
- [Where a cold replay's cores wait](first-write.md)
- [What a check fetches](what-a-check-fetches.md)
- [Chunks without their signatures](bare-chunks.md)
- [A check that is killed goes on from a stopover](stopovers.md)
- [Attacking stopovers, a bounded copy, and the program for Windows](attacking-stopovers-and-windows.md)
- [The runs behind the figures of 0.18.0](figures-0.18.md)

## Replication and serving

- [Every timeout, and what it does to a node that is always slower](timeouts.md)
- [Which ways of asking copies are one, and what an audit for dead code found](asking-copies.md)
- [The write path](write-path.md)
- [The leader's side of the round, and its pace](round.md)
- [The margin when a leader freezes](failover.md)
- [Overload: parcels, and a queue at each replica](overload.md)
- [Raft on disks that may be old](consensus.md)
- [Distant replicas, and a leader that limps](leading.md)
- [Serving: the benchmark, and what it changed](serving.md)
- [Documents and plain HTTP](plain-http.md)
- [Leads on nodes, followed in making 0.15.0](leads-nodes-0.15.md)
- [Erasing from the Raft log of a full disk](raft-reserve.md)
- [An attack on the nodes' changes of 0.15.0](attack-nodes-0.15.md)
- [Asking whether the sources still hold the own copy](asking-about-the-own-copy.md)
- [A copy before the votes, and a head start for the next leader](copy-first.md)
- [The first leader of new replicas](first-leader.md)
- [What a thousand witnesses cost the replicas](thousand-witnesses.md)

## Members, readers and data

- [The public API and the client](client.md)
- [Lookups through caches and load balancers](caching.md)
- [The follower, and the monitor past its alarms](follower.md)
- [Keys outside plain files](keys.md)
- [Many changes in one act](bundles.md)
- [Keeping a late change out without undoing a saved one](equal-stamps.md)
- [Safe defaults in members' commands](safe-defaults.md)
- [One ID, other signatures](same-id.md)
- [Telling members and the public of an incident](telling.md)
- [Where a watch learns the holder's past](watch-past.md)
- [A watch that only reads forward](watch-forward.md)
- [A member's verdicts, with proof that none is missing](verdict-index.md)
- [Notices of what has no verdict, and of a flood](notices.md)
- [Proving RDAP, WHOIS and history](reading.md)
- [An RDAP object that shares its range](rdap-same-range.md)
- [An import stops until each loss and each personal field is named](import-consent.md)
- [The registry's facts](registry-facts.md)
- [Counting keys in a replay](counting-keys-in-a-replay.md)
- [Judging a claim by the facts of its time](false-claims.md)
- [Routes and reverse DNS](routes.md)
- [Moving in](moving-in.md)
- [One function for what a change destroys](losses.md)
- [Exports replay the log](export.md)
- [The members' commands and the feeds were attacked before 0.15.0](attack-members-and-feeds-0.15.md)
- [What an import does not keep](import-losses.md)
- [Leads on the members' commands, after 0.14.0](leads-members-0.15.md)
- [Leads on `reconcile`, groups and custody](leads-reconcile-0.15.md)
- [`reconcile` asks who is who](reconcile-asks-who-is-who.md)
- [`reconcile` has one rule of order](reconcile-has-one-rule-of-order.md)
- [`record sync` settles earlier steps, and leaves two kinds of row to a person](sync-settles-first.md)
- [One wording for RDAP and WHOIS](wording-13.md)
- [Attack on imports, exports and saved answers, before 0.15.0](attack-imports-0.15.md)
- [Attack on the dates of dumps and on `--own-source`, before 0.15.0](attack-dates-0.15.md)
- [An attack on `reconcile` and groups](attack-reconcile-0.15.md)
- [Four doubts before 0.15.0](attack-second-0.15.md)
- [Where the age of a dump is kept](the-age-of-a-dump.md)
- [A second reading before 0.15.0](second-reading-0.15.md)
- [The waits outside a recovery: `import`, `reconcile` and `notices`](other-waits.md)
- [A member's whole history, from a base](watch-from-a-base.md)
- [Holders' feeds: the list from the history, and the values from a chronicle](holder-feeds.md)
- [The page's client is the Go client, as WebAssembly](page-in-webassembly.md)
- [Keys, drafts and signatures in the page](page-keys-and-drafts.md)
- [The page's screens, and how they are tested](page-screens.md)
- [Many members' histories at once](many-members-at-once.md)

## Drills

- [The history generator](generator.md)
- [Timing the whole incident](incident-benchmark.md)
- [What the fault drills found](fault-drills.md)
- [Drilling open rounds, and the change of kind](open-round-drills.md)
- [Figures of earlier builds](figures.md)
- [Vote, escrow, cosign](vote-escrow-cosign.md)
- [How the votes reach a mirror, and when it lets go of a round](mirror-votes.md)
- [Where the pause and the holds live](holds.md)
- [One rule for the head, and one way out](one-head-rule.md)
- [What is tried before the fence](before-the-fence.md)
- [What a recovery was asked for, and what was shown](intent.md)
- [Dates from snapshots](dating.md)
- [The checks of the promises for 0.15.0](promise-checks-0.15.md)
- [Why the tests took so long to compile](compile-time.md)
- [The checks of the promises for 0.16.0](promise-checks-0.16.md)
- [The checks of the promises for 0.17.0](promise-checks-0.17.md)
- [The commands on Windows and macOS](other-systems.md)
- [What became of the known issues of 0.14.0](known-issues-of-0.14.md)
- [A second reading before 0.18.0](second-reading-0.18.md)
- [The board's incident on separate machines](separate-machines.md)
- [An attack on the shortened waits, and on running as a service](attack-0.18-waits-and-service.md)
- [The checks of the promises for 0.18.0](promise-checks-0.18.md)
- [The slowest trustee's bytes and round trips](slowest-trustee.md)
- [An attack on the mirrors' excerpts, before 0.18.0](attack-excerpts-0.18.md)
- [An hour at the peak](an-hour-at-the-peak.md)
- [Attacking the saved round trips](attacking-the-saved-round-trips.md)

## Ending causes

- [Asking the rules about keys](asking-the-rules-about-keys.md)
- [Deciding by every verdict](every-verdict.md)
- [Where an examination starts](examination-bounds.md)
- [A fence that lapses (a design, not built)](lapsing-fence.md)
- [What a recovery can lose of old entries, looked at again](old-entries-again.md)
- [One predicate for overtaking](one-overtaking.md)
- [One resolver for typed names](one-resolver.md)
- [One trial before the fence](preflight.md)
- [What a replica's health goes by](replica-health.md)
- [Rewinds: recovering from a backup that is older than the latest record](rewinds.md)
- [A ruling is what people decided](rulings-as-decided.md)
- [Whose keys count at a node](whose-keys-count.md)
- [A feed for readers that go by dates](feeds-for-readers-by-date.md)
- [Which limits of 0.18.0 were bugs](known-issues-of-0.18.md)
- [Withholding a document whose erasure was given up](lost-erasures.md)
- [The page signs only against what it showed](page-signs-against-what-it-showed.md)
- [Dating an entry beside a quiet spell](quiet-spells.md)
- [What a founding and a run were given](what-a-run-was-given.md)
- [A second reading of the tests that expected a bug](second-reading-of-known-issues.md)
- [Tests that fail by chance](tests-that-fail-by-chance.md)
- [The checks of the promises for 0.19.0](promise-checks-0.19.md)
- [What the fixes of 0.19.0 cost, and what their testers found](cost-of-0.19.md)
- [Leads after 0.19.0](leads-0.19.md)

## At the limits

- [The dense coding](dense-coding.md)
- [Three limits of the round](limits-of-the-round.md)
- [Catching up over a narrow link: one way, and keep what came](one-way.md)
- [Reads at a start, in an outage](reads-at-a-start.md)
- [What the slowest trustee wastes, and what silent nodes cost](waste.md)
- [The dense cache](dense-cache.md)
- [What the changes of 0.20.0 cost, and what their testers found](cost-of-0.20.md)
- [The checks of the promises for 0.20.0](promise-checks-0.20.md)
- [A whole recovery among a thousand witnesses](recovery-among-a-thousand-witnesses.md)
