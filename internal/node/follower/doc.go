// Package follower serves a registry's readers from a process that holds no key and has no vote. It is `cadastre follow`.
//
// One loop takes each newer fully cosigned checkpoint from the upstreams (upstreams.go, feed.go), copies the entries
// under it (log.go), replays them as the monitor does (replay.go), and shows readers the state if the
// checkpoint seals it (checker.go). The replay leaves out what fails the rules, so from the follower's
// starting point on, no upstream and no key of the registry's can put a forgery in an answer.
//
// # When it answers
//
// It answers reads, and `GET /healthz` gives 200, only while it is less than 5 seconds behind its upstreams. After
// a start, or a pause of 5 seconds, it waits until one of them shows a checkpoint that the witnesses have not
// passed by two rounds, and until it has reached the last that it served. Its directory may be new or old, so after
// a start it also waits for the witnesses' last round, or for the mirrors to rule that out. Silent witnesses get 15
// seconds, or 3 if every mirror or a majority of the replicas shows nothing later. With a new directory only the
// cosigners' word will do. If it hears none of them, it gives proven answers, and no RDAP or WHOIS.
//
// If it loses its upstreams later, it answers on, with a `problem` in `/v1/status`, since each answer names its
// checkpoint. Filters name none, so they stop after 10 seconds, unless the witnesses, or every mirror, show that there
// is no later round.
//
// It leaves an upstream that lies, hangs or trails, and follows upkeeps and recoveries by itself. Fed by mirrors
// alone, it lags by some seconds. In a fenced epoch it takes the last round from the cosigners.
//
// # At a forgery
//
// At the first change or seal that fails the rules, irregular change, or checkpoint that ends in no seal, it logs
// `ALARM`, adds it to `alarms.json`, and stays at the last true seal (or an earlier one, if it was away then)
// until a recovery, restarts included.
//
//   - `/healthz`: The body `alarm`. The status stays 200, so that load balancers keep it. Page someone on this.
//
//   - `/v1/status`: `alarm`, with `kind`, `index` and `reason`
//
//   - Lookups and history: The header `Cadastre-Alarm: INDEX`. JSON lookups have `unproven_alarm` and a `warning`.
//
//   - `cadastre lookup`, `history`, WHOIS, RDAP: A line that begins `ALARM`, or a notice titled `Alarm`.
//
//   - A client that has seen a later checkpoint, as from a replica, cannot go back. It is refused, and told of the
//     alarm.
//
//   - The follower goes on replaying, without the forgeries and irregular changes, and its feeds go on too.
//     `checked.through` in its status says how far. The followers that it feeds raise the alarm too.
//
//   - What a stolen key signs validly is served until a recovery. Withheld entries, the irregular kinds `lapsed`,
//     `undated`, `swells-answers`, `false-claim`, `late-order`, `ends-unseen-list` and `takes-custody`, and before
//     version 5 of the rules all but `unapproved`, are for the monitor to find.
//
// # Where it starts
//
// `checked.changes_from` and `checked.seals_from` in its status say from which entry it has checked.
//
//   - An empty or damaged directory: Every change from the founding, the newest seal, and each later one.
//   - The same, during an intrusion: It finds the forgery, and puts a checkpoint from before it together from
//     those that the cosigners keep (package witness). Or it takes the last that it served itself. Without either
//     it answers no reads.
//   - An old directory: Every change and seal since, on about one core.
//   - `--start-from`: Only what follows that state. It serves while it fetches the older log. If the state does
//     not come, it starts as if empty.
//   - A recovery: It compares its own state with the root that the trustees signed. If their ruling voided valid
//     changes, it starts as if empty, from its own copy of the log.
//
// The directory is an archive without documents. Give it to an audit as a `--source`. Or stop
// the follower and give it as the `--dir` of `audit`, `trustee check` or `recover`: they download only newer
// entries, but check the older ones again the first time. Do that only on a machine that you trust.
// `follower.json` has the format `cadastre follower 1`, and the root and checkpoint of the last two states that it
// saved. It uses no other state file. `shown` is the cosigned note of the last checkpoint that it served. It
// serves no earlier one, even if it cannot verify that note, and then logs a warning. Delete the file only if the
// registry never reached that checkpoint. Whatever its directory holds, it never replaces feeds with those of an
// earlier checkpoint, and waits to answer until it has reached theirs.
//
// # The feed
//
// `GET /v1/rounds?after=SIZE&cosigned=UNIX`, at a replica or a follower, waits up to 5 seconds for a longer log or
// later cosignatures. The reply is the byte 1, then the checkpoint and each entry from `after` on, each with a
// `uvarint` length before it. Past 65,536 entries or 16 MiB, or past 1 MiB while another such reply is being read,
// it has no entries: read them from the tiles.
package follower
