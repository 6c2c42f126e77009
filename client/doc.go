// Package client reads from and writes to a Cadastre registry, believing
// nothing but its trust file.
//
//	c, err := client.Open("registry.trust", client.Options{})
//	answer, err := c.Find(ctx, "192.0.2.1")
//
// Every answer is proven against a [Head]: a checkpoint that a quorum of
// witnesses and mirrors cosigned. A head is checked once, so a lookup costs one
// request and one walk of its proof. The client keeps its newest head on disk,
// and accepts another only with proof that both are the same history. A call
// never returns a checkpoint older than one seen before the call began.
//
// A replica that is down, slow, behind or lying costs time, and the next one
// is asked. After a recovery the client finds the new epoch by itself, through
// the mirrors and witnesses if every replica has moved.
//
// A Client is safe for concurrent use. Several may share one memory directory,
// also across processes, and then what one has seen counts for all.
//
// # What it does by itself
//
//   - A replica fails, lies or is slow: Asks the next: after 2 s for a read, 3 s for a write, or about 300 ms of
//     silence. The first proven answer counts, and a refusal waits for requests that are still open, until
//     `Options.Timeout` or the context ends.
//   - A replica may be stalled: Checks it before sending a write, so as not to leave the change in doubt.
//   - An error's `code` does not go with its HTTP status: Takes it for a proxy's, so the outcome of a write is
//     unknown.
//   - A refusal with `retry`, or a limit: Tries again for up to 2.5 s. In an overload it refuses some calls
//     without sending them, but `SubmitPatiently` backs off for up to 2 minutes.
//   - The checkpoint is over 3 s old or dated in the future, or no replica answers: Asks the replicas, mirrors and
//     witnesses for a newer checkpoint or epoch. If there is none, it returns the old answer with its age.
//   - A recovery: Follows it and calls `Options.Notify`. It excuses a missing consistency proof only if the
//     trustees' record gives something up, and then says which checkpoint it could not keep.
//   - Two fully cosigned histories: Fails with a `ForkError`, and saves `fork-*.json`, which `cadastre verify`
//     checks offline, naming whoever cosigned both. It holds `"format": "cadastre fork 1"`, the `replica` asked,
//     the `older` and `newer` notes, the epoch `records`, and a `prefix` proof of the newer one's root at the
//     older one's size.
//
// Its memory is the file `DIR/REGISTRY/head`: JSON with `version` 1, the `records` after the founding, and a
// `head`. `REGISTRY` is the first half of the registry's identity. `DIR` is `$CADASTRE_MEMORY`, or `cadastre`
// under `$XDG_STATE_HOME` or `~/.local/state`. A damaged file is an error, never a fresh start. Processes may
// share the memory, but a stopped one that holds its `flock` makes the others' calls time out.
// If a watch shows a checkpoint that it cannot save there, it leaves the empty file `seen-EPOCH-SIZE` beside `head`,
// and no call accepts an earlier one.
// `DIR/REGISTRY/pending` holds the changes that were sent and not yet settled, which programs reach through
// `Client.Pending`.
//
// # Pages
//
// `set:NAME` gives a whole AS set in one proof, unless orders or a recovery have taken it past 6 MiB. Its pages
// are joined only if they show the same head. For any other query, `lookup --all` and `Client.LookupAll` start
// again, twice, if the state changes between pages. After that they join pages of several states, and name the
// first and the last checkpoint (`span` in JSON): each item is proven, but the list may be that of no one
// checkpoint. They never join pages across a recovery, or holdings that overlap.
//
// # Drafts and bundles
//
// A draft is JSON: `format` (`cadastre change v1`), the `entry` (docs/spec/entries.md) and `documents` in base64,
// the cosigned `checkpoint` of its stamp, and `in_doubt` after an unknown outcome. It may have these unsigned
// notes:
//
//   - `handles`, `party_proofs`: The parties' handles, and saved lookups that prove them. A handle is shown only
//     if it is proven. A name that only hashes to an imported party's id is shown as such (`imported_as`), since
//     it may have passed to another holder.
//   - `assignments`, `harms`: The drafter's count of the assignments in a transfer, and its warnings about routes
//   - `keeps` or `replaces`: Whether a `record create` or `contact add` may take something from what exists.
//     Without `replaces`, that needs `change submit --replace`. On a transfer, `keeps` says that it was drafted
//     with neither flag.
//
// A bundle has the `format` `cadastre change bundle v1`, a list of `changes`, and their `documents`,
// `party_proofs` and `checkpoint` once. A claim or an appointment adds `holder_proofs`: a lookup of the pool and
// of each holder.
package client
