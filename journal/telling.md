# Telling members and the public of an incident

A rehearsal on the LACNIC files of July 2021 left three people without an answer. A member could learn why a purchase was undone
only from the operator's directory. The public got the forged state from a fenced registry with no warning, and sales went on after
the alarm. An outsider had no URL for the certificate. None of the choices below is about speed, so the options were compared by
what they get wrong, and only the chosen ones were built.

## Whose keys a watch trusts

A watch that caught up believed today's contacts. It flagged the intruder's key as it was added, and nothing that the key then signed.

| Option | Fault |
|---|---|
| Today's contacts, less those added during the catch-up | A watch that resumes after the addition trusts the key, and so does every later run |
| Also trust a key whose removal is seen later | The intruder logs the removal of its own key |
| Always replay the holder's history | Right, but history has no filter, so every run would read all of a large holder's record edits |
| Follow the contacts through the log. Start from the keys whose last write vouches for them, and read the whole history only when another signs. | Chosen. A replica that hides an addition only makes more changes foreign. One that hides a removal makes a former key count. |

## What a notice holds

A notice with prose would need a signature, and the only fit keys are the trustees', who would have to sign once more. So it holds
only evidence, and the verifier writes the words. A lost key needed a proof that it had been the holder's. The entry that added it would
take a scan of the log. The recovered state has a tombstone whose floor is the head's size, which no logged change can leave, so a state proof does it.

Which changes to draft again was the hard part:

| Option | Fault |
|---|---|
| Those that apply with their first signers, as `explain` judges | Misses the commonest innocent case: an allocation voided with the registrar's key, and the records in it |
| Those that apply with the parties' present keys | Hands the victim its own robbery to sign |
| Those that every member concerned signed with a key that it still has, and that signed no forgery | Chosen. A thief who forged nothing is not told from a member, so the manual says that the registrar must judge each afresh. |

On the LACNIC files, with 50 holders robbed: 51 notices, 2.4 MB, written in 1.8 s on a busy machine.

## The mark of a fence

The binary answer has no room for it. Clients of 0.3.0 refuse another version, and would take trailing bytes for a proof in a bulk
answer that was cut short. So it is a header, and the client fetches the order once. A bare flag would let any one replica tell the
world that the registry is in doubt. RDAP and WHOIS answers are checked by writing them again, so the order goes in their packed head.

Each replica asks the cosigners itself, and only while checkpoints have stopped. Hearing it from the leader would trust the machine that the intruder wants most.

## Where a pause lives

| Option | Fault |
|---|---|
| In the log | A stolen operator's key would then bear on validity, and every verifier would need a new rule |
| In a file on each replica, passed between them | A new leader must hear from a majority before it admits any transfer, which is Raft again |
| A Raft command that names its epoch | Chosen. A replica of 0.3.0 stops at it, so the leader refuses while one answers. It does not wait for one that is down, since an incident cannot. |

## Certificates

A node has all of a certificate but its opening checkpoint and the cosigned head, so it cannot put one together. The recovery therefore
sends it to the mirrors, and the other nodes fetch it. It travels without its verdicts, which nodes already keep by their root, and whose number the
intruder chose. The upload needs the log key: a certificate proves itself, but anyone could replace it with a valid one that proves less.

## What a replica can leave out

Each of these was tried with what the nodes already serve.

| List | Outcome |
|---|---|
| The warning of a fence | [Fixed](bugs/replica-hides-a-fence.md) for a client that may ask the cosigners. What was signed before a fence is the same as if none had followed, so a reader who asks only the replica cannot know. |
| A history, where a command's status rests on it | Fixed: [a second submission](bugs/second-clerk-gets-status-4.md) and [a withdrawal](bugs/client-withdraw-believes-a-history.md) read the log. |
| A history, as `history` prints it | Forced, short of reading the log, which is `watch --from 0`. |
| A notice | Forced offline, short of carrying every quarantined entry. |
| A holder's holdings, under a hostile root | Forced for a lookup. `watch` goes by its own list, and shows the transfer that took any of them. |

**A history.** Suppose that a client accepts a history as complete without reading entry i. Take a second log that has an entry about the subject at i, with the same seals. The log key can get
either cosigned, since witnesses and mirrors judge no entry. The replica answers as before, and what differs is only hashes, which the client cannot tell from any others without the entry.
So it accepts an incomplete history. The state does not help: it names only the last write to each object, and the intruder seals it. Mirrors have the entries and no index. Comparing
replicas does not help either, since the intruder may have them all.

**A notice.** The trustees sign the root of the verdicts, which are in order of index. A verdict has the change's ID and not its parties. So the same argument holds with "quarantined entry" for
"entry": a reader who lacks one cannot know that it does not name the holder. A notice with them all would be as large as the intruder's flood, for each holder. The certificate and a mirror have them.

**Holdings.** Under an honest root the list is proven complete. A root that the intruder made is the root of some state, in which the list is complete too, so no proof against it can
tell. Only a replay can, which is the monitor.
