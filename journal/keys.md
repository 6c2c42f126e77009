# Keys outside plain files

**Problem.** Every key was a seed in a text file, a trustee's too, in a system whose threat is stolen keys.

| Question | Chosen | Lost |
|---|---|---|
| The format under a passphrase | OpenSSH's. The same file goes into `ssh-add`, and its public half is readable, so `key show` and flags that want a public key ask for nothing. | age: a stronger derivation (scrypt against 16 rounds of bcrypt), but a second format, and no way into an agent. `ssh-keygen -p -a N` raises the rounds. |
| Hardware | Through `ssh-agent` | PKCS #11 directly needs cgo. |
| Naming an agent's key | Its public key's file, as ssh and git do. No flag changes, and a trustee's ledger has a place. | `agent:HEX` has no path for the ledger. |
| A signature that can fail | `key.Use(change.Sign)` returns the failure. A caller that forgets gets a signature that never verifies. | An error from every `Sign` breaks the public API. An error that sticks to the key would outlast one declined touch. Ending the process would give a sync the wrong exit status. |

An agent's reply is verified before use, since a token may hold another key under that label.

## Who may sign a backup, at release 0.14.0

`backup check` accepts the registrar's keys. Those are the keys with the transfer role in the latest founding or recovery record, of the trust file or the backup, after the pool's properly signed changes of contact in the backup, and which the registry still shows.

## A bare operator's key, at release 0.14.0

A bare `KEY` counts if the last recovery's record names it. Otherwise it takes the epoch of the node's last start without it, as noted in the node's file `operators`. On an empty disk that is the founding,
so after a recovery the key counts for nothing. Recover with `--new-keys` or `--operator`, or give the new key as `KEY@EPOCH`.
