# Documents and plain HTTP

## The problem

Documents are personal data and evidence. They went wherever a URL pointed, and the manual only advised TLS. Six transports
were each set up by hand, so no one place could hold a rule.

## Options

| Option | Verdict |
|---|---|
| Refuse all plain HTTP beyond loopback | Breaks lookups, RDAP and stock witnesses, whose replies are public and proven. Not built. |
| Judge by the URL's host | A name can resolve to anything, and later to something else. Used only to stop a node at its start. |
| Each caller marks its private requests | One caller that forgets is a leak. Not built. |
| Judge by the path, on a separate pool whose connections must end on loopback | Chosen. A pooled connection or `$HTTP_PROXY` cannot carry a document away. |
| Believe `X-Forwarded-Proto` | Any client can send it. `--tls-proxy` names the proxy's address instead. |

The server's check cannot protect an upload, which has crossed by then. It makes an old client fail at its first try, and it does
protect downloads.

## Upgrades

A leader that cannot send a round's documents gets no mirror's cosignature, and that round blocks all later ones. Letting old
`http://` URLs through would have kept the leak for the very registries that have it. So a node that could only stall refuses to
start, and a rolling upgrade halts at its first node while the rest go on. The trust file's addresses already move a mirror under
0.3.0, with no new epoch.

## Why signing for these URLs is safe

A node could pass on another's challenge, and so relay the request. The client therefore signs only in these cases:

| The URL is | Why that is safe |
|---|---|
| A replica's or mirror's in the newest signed record, or the same with `https://` | That node may read every document anyway. |
| One for which `/archive/identity` gave a proof, by that record's log key or a mirror's, within ten minutes | The same. These two are also the only URLs of a trust file that are sent documents. |
| An IP address or `localhost`, and the challenge was given at that very socket | Nobody is in between. Bytes 8 to 23 of a challenge begin the SHA-256 of the node's `ADDRESS:PORT`. |
