# The trust file, and what keeps an old epoch closed

These were decided by argument. Each attack named here is a test in `trust/chain_test.go`.

## The trust file is the founding record

The file must hold the name, trustees, policy and replicas, and pin the founding.

| Option | Why not |
|---|---|
| A separate format with the founding's hash | Two formats for the same facts, which can disagree. Every user of a chain must cope with one that lacks its first record. |
| A valid tlog-policy with our fields in comments | Stock tools could read it, but keys would sit where editors and readers expect nothing that matters. |
| **The signed founding record, as text** | Chosen. One parser. The policy lines are in it, and `cadastre trust policy` adds the `log` line. |

The cost: URLs are signed, and a moved node cannot be edited in. So the file may end with unsigned
addresses. Local clusters need them anyway, for generated histories and proxied links.

Statements are text with one spelling. The parser reads loosely, writes the value out again and
compares. That refuses repeated, reordered and unknown lines with no code for each.

## The origin holds the record's digest

The first design had only "a new origin line" for each epoch. Then a fully cosigned checkpoint of
epoch 2 does not say which record the witnesses accepted, and a client needs inclusion proofs for the
record's entries to find out. With the digest in the origin, each cosignature is a vote for one
record, also from a stock witness. The cost is 65 bytes twice in each checkpoint, and that the policy
inside a record cannot have its `log` line.

## Every later record carries fence answers

The first design put answers in recovery records only. But when upkeep replaces the witnesses, the new
set's cosignatures prove nothing about the old set, which could go on cosigning for the old log key.
So no record is accepted without a quorum of answers from the epoch before.

## A chain never swaps a record

If the trustees sign two records for one epoch and the witnesses split, neither opens. Letting
the longer chain win would repair that. It was rejected: answers are public, so retired trustees' keys
could then build a longer chain from the epoch that they once decided. The mistake is prevented at the
source instead, by a ledger beside each trustee's key. A trustee who signs from two machines defeats it,
so a cosigner that has cosigned no change [can leave its record](bugs/known-k17-two-records-stick-the-registry.md), on the word of that record's own trustees.

## A checkpoint's time

The newest timestamp lets one liar make anything look fresh, and the oldest lets one make everything
look stale. The tenth newest of 25 lies between two honest ones.

## A trap at the founding

Imported data is stamped with its index, and the import follows the record, whose length includes its
signatures. Near a multiple of 65,533 bytes, a fourth signature would move the import by one entry and
falsify the state root that it signs. The draft assumes exactly a quorum, and spare signatures are
dropped if they would spill over.

## Still weak

A newcomer with only the founding record believes a quorum of retired keys. Only a newer trust file helps.

## Why an old epoch stays closed

| Attack | What stops it |
|---|---|
| The stolen log key asks the old witnesses for more | The next record proves that a quorum of them is fenced. With 9 liars, at most 24 still sign. |
| It shows a client an old checkpoint, or one signed with all the old keys | A client that has seen epoch *n* refuses every earlier one. |
| It shows a record whose attempt was abandoned | A client moves only with a fully cosigned checkpoint of that epoch. |
| It reuses cosignatures for another record | The origin holds the record's digest. |
| A second record is signed for one epoch | `cadastre trustee sign` refuses to make one. Clients keep the first that they accepted, and cosigners sign under no other. |
| Retired trustees' keys build a longer chain on such a record | A cosigner leaves its own record for that chain only if its own record's trustees signed the next record, and it has cosigned nothing past that record's opening. On the same terms it answers the other's fence, with that record's head. |

## Why a checkpoint's time is a bound

No newer checkpoint was saved before that time: one that was would leave only 24
witnesses, liars included, who cosign the old one again.

The leader keeps exactly *q* witnesses' cosignatures, and prefers those whose clocks are not behind.
