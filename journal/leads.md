# Leads that nobody has followed

Models acting as testers or fixers of release 0.5.0 left these. Each comes from reading, or was seen once. None is a reproduced bug: those are in [bugs](bugs/README.md).

## Nodes

- One run with the leader on a thin link saved no write for 160 s. Its logs were lost, and eight repeats did not show it. It was before followers sampled each other's links.
- A shaper that allows bursts could fool that sample into toppling leaders.
- With 4 of 8 witnesses answering after 6 s, writes are refused for about 23 s from the onset, and a change that breaks a rule times out with `retry`. The `slow-witnesses` drill judges neither.
- With stock witnesses, a survey may hear too few to cover every saved update.
- One quick witness with a slow clock can make answers look old under load.
- A catch-up from mirrors alone keeps nothing of a failed try. `stored.Node` reads have no overall limit unless their callers set one.
- A feed to a lagging mirror showed no progress for its first 30 s.
- The limit on downloaded verdicts, 64 MiB and 256 bytes an entry, could cut an honest list. `/add-verdicts` takes any length.
- A full chunk of 4 GiB took four runs of `recover` to feed to empty mirrors. Workers, and nodes that seal, hold such a chunk whole.
- The fix for pages that stay cached after a failed fsync has no test that causes the fault.
- Not tried: a forked `--seed`, `?until=` across holes and rewinds, hand-overs from the archive's timer, `--tls-proxy`, and replicas' clocks on real processes.

## Recovery and audit

- The monitor counts dead `--source` replicas as silent mirrors, which may suppress `withheld` while the witnesses' quorum comes and goes.
- A draft that was made while the other side of two openings was silent is not checked again when that side returns.
- An honest sale in the last round, which has since expired, can bring the refusal for undated transfers.
- `backup check` takes a pool contact with only the edit role for a registrar's key, and hashes a sparse file to its end.
- Memory in a flood was not tried for workers' lists of bad signatures, `explain` of a resource, or `export --since`.

## Clients

- `change withdraw` goes by an unproven history once none of the buyer's holdings dates from the sale.
- After an unknown step, `record sync` may write a matching column again, or prune a record, over a write that the same key makes at that moment.
- WHOIS `-m` may skip the later piece of a record that reaches out of a listed object, if the number just beyond was sold.
- A follower that has not learnt of an upkeep may name a contact's copy for an order that the new trustees signed.
- The debt for costly requests may give 429 to an honest address.
