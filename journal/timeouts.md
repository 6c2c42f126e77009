# Every timeout, and what it does to a node that is always slower

A caller cannot tell a slow node from a silent one. Several bugs came from limits that were meant for the silent, and also shut out the slow. The rules now are:

1. A short limit decides only when the next copy is asked too, or how long the last few get once enough have answered.
2. A call that is needed stays open, or its limit grows, or it goes on while bytes arrive.
3. Nothing waits for the network under a lock that a round needs.

| Tool | For |
|---|---|
| `outlast.InTurn`, through `logstore.ask` for any part of a log | Any of several copies will do |
| `outlast.Call` | One node is needed, and the call may be lost |
| `outlast.Limit` | A question is put again and again |
| `outlast.Kept` | The same, where each try must stay short |
| `Remote.download` | A reply of any length |

The tables come from a search of the product for timers, deadlines and constants of time. Pauses between tries, and the periods of tickers, are left out.
The rows marked * were [fixed](bugs/core-fixed-timeouts-turn-slow-into-never.md) and have tests, as do [some more](bugs/more-limits-turn-slow-into-never.md). The others are from reading the code, and were not each tried.

**Never** marks a limit past which a node is still taken for dead. Each row says why it stays. Most are limits on silence, 8 s or more with no progress, where
the caller must report a dead node or a liar at some time. Some are promised, such as those of the servers.

An audit's 15 s for a tile was the one most likely to be met, and [now grows](bugs/audit-never-reads-a-slow-tile.md).

## Copies of the archive

| Where | Limit | If the other side is always slower |
|---|---|---|
| `direct.SlowestConnect` * | 30 s for a dial, and for a handshake | **Never**. No byte has come, so only a limit frees the socket of a frozen node. |
| `archive` client, a replica's `web` | 15 s and 30 s for a reply to begin | **Never**. Other copies are asked beside it. A reply begins before its bulk is read, so this is silence, and a command must end if its node is frozen. |
| `Remote.download` * | 30 s of silence, or 30 s behind 16 KiB/s for all that are asked at once | **Never** on a link of under 128 kbit/s. With no floor, one liar could hold a fenced registry for ever. |
| `Remote.Post` | 30 s, and 1 s for each 16 KiB | **Never**. Socket buffers hide an upload's progress. It carries only certificates, and a mirror also fetches those from its peers. |
| `scanTimeout` | 5 min for a stream of documents | The rest is asked for. |
| `documentTurn`, `logstore.ask` * | 1 s under a fair rate | The next copy is asked too, and [stopped if it is no quicker](one-way.md). |
| A peer's tile * | 15 s of silence or behind a fair rate, doubling to 20 min | A later try gets it. |
| A tile from the replica that made an offer | 15 s of silence | Other copies are asked beside it. |
| `tiles.WhileArriving` | 15 s of silence | **Never**. No byte has come for any of 16 requests, and the caller tries again or fails. |
| A tile for an audit, its `--scan`, a recovery or an export | 15 s, doubling to 4 min for a reply that has begun | Every source is asked within one limit before the next. **Never** past 4 min: the source is reported unread. |
| A tile for a backup's opening | 15 s of silence | It goes on while bytes arrive. |
| `stored`: `nodeDrags`, `diskDrags`, `hintsWait` | 1 s, 5 s, 25 ms | Another source is asked too, or no hints are used. |
| `stored.requestTime` | 10 s for a chunk | It comes by tiles. |
| `document.Finder` window | 1 s, doubling to 8 | It goes to the back of the queue. |
| `document.Finder` stall | 16 KiB in 8 s, or within one document 256 KiB from all its streams | **Never** for a repair, on a link of under 256 kbit/s. Unproven bytes need a floor, or a liar could hold the turn. A single document is still read. |
| `streamPatience` | 256 KiB in 30 s for a reader | The reader asks for the rest. |
| `certificates.grace` * | 2 s once enough have answered | It is not needed. Nodes go on asking each other. |
| `challengeLife`, `api.DocumentWindow` | 10 min, 5 min | A new challenge or request is signed. |
| `backup.checkpointPatience` | 30 s for a later checkpoint | The document is reported missing. The next backup starts later. |

## Cosigners

| Where | Limit | If the other side is always slower |
|---|---|---|
| `cosign.callTimeout`, the pusher's | 5 s or more | The call stays open, and is made again beside itself. |
| `cosign.pollTimeout`, `learnTimeout`, `transferTimeout` | 20 s, and 75 s for records | **Never**, for a recovery, an upkeep or a lone start. A status is one small reply, and without a quorum those must refuse at some time. The manual's limits say so. |
| The pusher's dial and handshake | 1 min each | **Never**. No byte has come, and a lost dial must be made again. |
| `cosigners.Grace`, `surveyGrace`, `lastWitnessesWait` | 0.5 s, 0.1 s and 10 s, after enough have answered | It is not needed. |
| The collector's `impatience` and `hangingAfter`, the pacer, `refreshPatience` | 50 ms to 2 s | Others are asked too. |
| `pendingLife` | 5 s | Another branch may be offered. The upload still counts. |
| `sealingWait` | 2 s | The feed goes on. |
| `witness.TakeTurn` | 4 s | 429, and the caller tries again. |
| A witness's or mirror's server | 5 s for a handshake or header, 60 s for a request, 70 s for a reply, 60 s idle | **Never**, as promised against floods. Uploads of entries, streams and reads of chunks resume. A document goes whole, so a mirror needs about 1.1 Mbit/s from the leader. |

## Between replicas

"Stretched" means longer by four measured round trips.

| Where | Limit | If the other side is always slower |
|---|---|---|
| `peer`: dial, handshake, server's header | 2 s, 30 s, 10 s | **Never**. Consensus does not work at such distances either. |
| `briskSilence` | 2 s for a ping | It moves to a connection that waits 30 s. |
| Raft's `silence`, `surveyTimeout`, `sampleTime` | 2 s and 0.5 s stretched, 0.5 s | They follow the round trip. |
| `lease`, `longestAnswer`, `slowestSync` | Up to 3.5 s | **Never** leads. The manual's limits say so. |
| A transfer from the holder of a longer log | Silence, growing with each vain try | A later try gets it. |
| `newest`, `majorityAnswers`, the question for an heir, `pauseSurvey`, `settleDoubt` | 0.5 to 2 s, stretched | They follow the round trip. A replica that answers pings quickly and these slowly is passed over. |
| `limits`: witnesses, mirrors, fence | 0.5 to 2 s, doubling to 20 s | A later try hears it. **Never** past 20 s, as above. |
| A lost round, and dropped rounds * | 5 s doubling to 20 s, and 2 s stretched | The call stays open for 20 min, and a later try takes it. |
| `lostRoundPatience` | 5 s | A leader that can go on without the round does. |
| `quarantineStall` | 30 s of silence | Mirrors and other copies are asked. |
| `bootPatience`, `currentPatience` | 10 s, 5 s | It serves what it has, unless something shows that more was saved. |
| `stallAfter`, `resignAfter`, `electionPatience`, `outagePatience`, `widePatience` | 0.75 to 5 s | New changes are refused or the leader hands over, as promised. The open round goes on. |
| `submitTimeout`, `drainFor` | 8 s | The outcome is `unknown`. Sending the change again learns it. |
| An operator's call, and the question about rules * | 20 s, and 2 min in the command | The call fails, and is safe to repeat. **Never** for the rules, if a replica takes longer. |
| `upkeep.replicaPatience` | 2 s for the replica to reach the fenced head | The head stands still, so the next run finds it there. |
| The wait for a listening address | 5 s | The replica exits, and says why. |

## Servers and the client

| Where | Limit | If the other side is always slower |
|---|---|---|
| The API and WHOIS: `Transfer`, `Idle`, `Submit` | 30 s, 2 min, 10 s | **Never**, as promised. `--limit` changes them. |
| `catchUpWait`, `turnWait`, a history's `maxPeriod` | 250 ms, 10 s, 300 ms | The client asks again, or goes on from where it got. |
| Metrics, and the grace at shutdown | 10 s, and 1 s at most | Only that reply is lost. |
| `Options.Timeout` | 15 s for a call | The caller's own deadline. `--timeout` changes it. |
| `readAttempt`, `haste`, `lateAfter`, a pipelined lookup | 2 s or less | The next replica is asked too. The read stays open. |
| `writeAttempt` | 3 s, longer after each timeout, or half of the call for documents | The next replica is sent it too. The request stays open. |
| `refusalPatience` | 2.5 s of refusals | The refusal is reported. |
| A survey, a status report | 0.75 s and 2 s, longer where reads are slow | The answer lacks that node's word. |
| `recoveredSince`, `outlived` | 2 s for a newer head | The refusal or the doubt stands, until a later call has the head. |
| `direct.CheckURL` | 30 s to resolve the name in a plain URL | **Never**, but no dial waits longer either. |

## The monitor and the watch

| Where | Limit | If the other side is always slower |
|---|---|---|
| The monitor's survey | 2 s, doubling to 30 s | A later turn hears it. **Never** past 30 s, which is more than an audit allows. |
| The monitor's fetch | 2 s of silence, and 2 s more for each turn in which a quorum was slow. At most 5 min. | The next turn goes on from the last tile that was proven. |
| `withheldAfter`, `staleAfter` | 3 s, or 30 s while a quorum of sources grows or is slow | **Never**: the alarm says that entries are withheld. An intruder who withholds them looks just the same. |
| `watchCosigned` | 5 s | The call stays open, and is made again beside itself. After 30 s it warns. |
| The watch's `turnWait`, `slowAfter`, `askReplicasAfter` | 250 ms, 1 s, 5 s | Others are asked too, and a late answer counts in a later turn. |
| `onceWait` | 5 s for the mirrors' checkpoints | It goes by those that answered. |
| The watch's requests to a mirror | 15 s of silence for a tile, and 15 s for a checkpoint | **Never**. Other mirrors are asked, and after `quietAfter` it says that it is blind. It asks again at each turn, which a call that never ended would prevent. |
| `askFor` | 5 s for a page of history | **Never**. The event is still shown, with a warning that it may be marked wrongly. To wait would let a hostile replica delay the alarm. |
| `holdEventsFor`, `onceRevisesFor` | 10 s for a series of questions, or 15 min with `--once` | Events go out, and a search resumes where it stopped. |

## Audit, recovery and export

| Where | Limit | If the other side is always slower |
|---|---|---|
| `openTimeout`, a hasty read | 3 s, 10 s | It is opened or read again patiently before anything is called missing. |
| `patientTimeout` | 30 s to open | **Never**: the source is reported unread. Opening takes three small replies, and a recovery must go on without a frozen source. |
| An export's survey * | 5 s | If half the nodes are late, or none shows a checkpoint, 2 min. Otherwise the export warns of those it left out. |
| `replicasWait` | 10 s, and 3 s to open, for a round that only replicas hold | **Never** by itself, since the intruder may run them. The recovery refuses, and `--source` gives a replica time. |
| `loneMirrorTime` | 1 min of slow reads | The recovery refuses, and `--source` lifts the limit. |
| `leastSealTime` | 10 s and more for a long log | Nobody is accused of a false seal. |
| `DefaultPatience` | 30 s for the opening's cosignatures | `--timeout` changes it. |
| `certificate publish` | That of `Remote.Post` | As above. |
| `hastyTime`, `documentsGrace` | 50 ms, 2 s | The documents follow later. |
| `longestYield`, `firstWrites` | 5 s, 150 ms | The check of documents starts sooner. |
| Delivery: `hopPatience` | 3 s of silence | The replica gets the seed directly at the end. |
| Delivery: `directPatience` | 10 s of silence | **Never**: it is reported, and takes a copy of the seed by hand. Writes are stopped meanwhile, and must not wait for one dead replica. |
| Workers: `helloPatience`, `stragglerPatience`, `quietTime`, `deadTime`, `orphanTime`, `lagTime` | 1.5 to 30 s | Others do its work, or the coordinator does. |
| Workers: a fetch, the news | 1 s, growing with the wait | A later try gets it. |
