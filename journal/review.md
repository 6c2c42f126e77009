# Review against the threat model

The verifiers, cosigners, storage, consensus, audit and recovery were read against the promises, with
an intruder who has every replica, the log and registrar keys, 9 witnesses and one mirror. The reading
found no way to lose a saved update, keep a forgery or show a client two states. It found several
cheap ways to keep a recovery from finishing. Figures are from single runs on a shared machine.

## Found and fixed

| Problem | How it showed | Now |
|---|---|---|
| A mirror claims 2^34 entries | The list of unwitnessed changes read on to that end. Stopped at 10,282 requests, of 67 million. | A source is read 16 chunks past the head, and a URL 16 past its departure. |
| A mirror answers each tile in 9 s | It never counted as stalled. A recovery of 2,000 changes had not finished after 60 s. | About 12 s. See below. |
| A short copy forked early | The ID of every later change in the head went into one map. By reading. | The map is capped, and a second pass strikes what it forgot. |
| 200 tail files of one entry each | 13 million places in memory. | A copy's tails may have four chunks' worth of gaps. |
| A chain of forgeries, each adding a root cause | 16,000 verdicts had 32 million causes. Links can be squared likewise. | The lowest 64 of each are kept. |
| A suspect URL in a seed's list of copies | It passed on an honest node's challenge, and read documents with the *new* log key's signature. | Only the epoch's own nodes get signed requests. |
| "No other record can open this epoch" | Two certificates for one epoch both verified, with disjoint witnesses. | The certificate says that this rests on the trustees. |

## Hasty, then patient

A hostile source can make one chunk cost 4 GiB or four minutes. So can an honest one: the intruder can
get huge entries witnessed, and a link can be slow. The options, of which only the last was built:

- **A fixed limit.** True entries would be reported missing, and trustees might give them up.
- **Rising limits for the whole audit.** Each step repeats the replay, and one large true chunk lifts
  the limit for the liar too.
- **Two views of each source.** The hasty one gives up at 128 MiB or 10 s. The patient one has no
  limit and its own caches, and is asked only for a hash or chunk that no hasty read supplied. Haste
  can then cost time, never an entry.

Where only the liar claims a witnessed tail, patience is what it wants. Nothing tells it from an honest
mirror that alone kept a saved round, so this takes a person: `--skip-mirror`, then the usual ruling.
The wait is [bounded](bugs/known-k7-lying-mirror-holds-a-recovery.md).

## Open

- **Forgeries that leave claims cost memory in proportion.** Other junk no longer does: see [flood.md](flood.md).
- **Partly applied changes can be squared.** With a stolen key that is valid, n scattered holdings and
  n changes across them list n*n skipped ranges, which the quarantine root covers. Judging n wide
  changes over n skipped transfers also still takes n*n time. By reading only. A ruling that names the
  key voids those changes before either cost arises. A rule that fails a change wholly past some
  number of ranges would close the first.

## Where each judgement was made, at release 0.14.0

Use these, and do not decide the same thing again in a caller.

| Question | Package |
|---|---|
| Is this checkpoint fully cosigned, and how old is it? | `trust` |
| May a witness or mirror cosign this? | `witness/gate`, `mirror/proof` |
| What do the cosigners say now, or to a fence? | `cosigners` |
| Which history is the true one? | `Find`, in `incident/head/head.go` |
| In which order are the sources tried for it? | `incident/settle/order.go` |
| What may this audit leave out? | its `Purpose`, in `incident/audit/request.go` |
| May a trustee sign this record? | `Decide`, in `incident/recheck` |
| Whose dispute counts, and what does it add to a ruling? | `incident/disputes` |
| Who is a suspect, and where did the intrusion begin? | `incident/leads` |
| When was this entry logged? | `incident/dating` |
| Is this part of an audit's source true, different or unread? | `provenlog/stitch`; `LeavesUnread`, in `provenlog/unread.go` |
| Does this value fit its field, is the field public, and must the registrar sign? | `fields`; `approval` feeds it from answers |
| Which routes, AS sets and delegations count? | `Of`, in `routes/inforce` |
| What does this entry do to the state? | `rules` |
| Is a signed change still what its signers meant? | `precheck` |
| Did a recovery undo this receipt or answer? | `certified` |
| Is this document erased? | `archive/erasure` |
| Who may be sent a document? | `recipient` |
| Does a pause or a hold refuse this change? | `replica/holds`, called by `heldBack` in `replica/holds.go` |
| Which cosigner does the leader ask next? | `witness/cosign/tally` |
| Should this leader refuse, wait or hand over? | `replica/lead` |
| Whose request goes to the leader next, and whose is refused in an overload? | `replica/fairqueue` |
| How is an HTTP client made, and what may cross plain HTTP? | `direct` |
| Which copy is asked next? Is it slow or dead, and does its reply mean "absent"? | `fetch`, [with these exceptions](asking-copies.md#left-apart) |
| When is a call tried again? | `retry` |
| What does a directory keep of the log? | `provenlog/keeping.go`, `provenlog/owncopy` |
| When is a file on disk? | `durable` |
