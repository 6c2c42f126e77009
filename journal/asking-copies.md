# Which ways of asking copies are one, and what an audit for dead code found

Release 0.7.0 had nine ways to ask several copies and fifteen loops that back off. Each decided for itself that slow is not absent, and
several got it wrong in turn ([timeouts](timeouts.md)). `fetch` and `retry` took most of them. For the rest we searched the product for channels sized
by a list of nodes, requests built by hand and durations that double.

## Moved in

| Caller | Now uses |
|---|---|
| The monitor's fetch of new entries, the search for a lost round, the learning of epochs from other nodes, a replica's poll of its peers, and Raft's sample of links | `fetch.AtOnce` |
| `watch`, for a recovery's verdicts | `fetch.Open` |
| A mirror's search for verdicts, and a node's for certificates | `retry.Doubling` |

The refill of a segment needed nothing: it reads through `archive/stored` and `fetch.InTurn`.

## Left apart

These are judged from reading them. None was rebuilt on `fetch` and measured. Each would need an option there that no other caller sets.

| Where | Why it is another idea |
|---|---|
| `archive/document.Finder` | A reply is a stream of many documents, any part of which is of use. The next source is asked only for the rest, and progress counts proven documents, not bytes. |
| `archive/stored`'s search | It mixes damaged copies into a whole one, so a failed answer is still an input. Its bytes come through `fetch`. |
| The client's failover and probes | A write that may have arrived is in doubt, so asking another replica is not free. It also remembers each replica's health between calls, and a lookup starts no goroutine. |
| `watch`'s `race` | It asks a failed source again while a slow one runs, and meanwhile follows heads and warns that it is blind. |
| `consensus.fetchFromHolders` | It stops once another replica has caught up, and must outwait its calls. |
| The replica's state transfer | One peer goes on from the parts that the last supplied, so two must not run at once. |
| `cosigners.Poll`, `cosign`'s pings, the holds' poll, the client's survey | They count a quorum. No one answer will do. |

## Dead code

The product had grown by a third since 0.7.0, and we guessed that replaced designs had left much behind. That was wrong.

| Search | Found |
|---|---|
| `deadcode` from `cmd/cadastre` | 25 functions. 14 are public, and stay. |
| Exported names with no use in the product, and fields that are never set or never read | A few more. Most hits were methods for interfaces or templates, and keys of maps. |
| Flags, JSON keys and HTTP paths of the removed designs | The refusal that explains an old ruling, and two deprecated public fields. Both stay. |
| Code for programs before 0.7.0 | One function, which chose the version of `seals.json`. The rest reads stored data, guards against 0.4.0, or may serve stock witnesses (a 409 with no size). |
| Runs of six like lines, and functions whose tokens are alike | 261 pairs of runs. The first 200 were nearly all imports, declarations or unrolled vector code. Real copies: the signer's flags and question, and the parsing of a copy's records. |

Under 100 lines went. The growth is features, so only dropping one would make the product much smaller.
Some hooks stay though only tests or the drill use them, since they need private fields: `durable.Syncs`, `Log.Unsynced`, `witness.OpenSimulated`, and `replay.Job.Earlier`.
