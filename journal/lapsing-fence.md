# A fence that lapses (a design, not built)

**The problem.** [A signature on a fence counts for ever](bugs/core-unsent-fence-stops-writes-later.md), so one honest signature and two stolen keys stop writes at any later time in the epoch. No cosigner can tell a signature's age, so the date must be in what the trustee signs. That is a released format, and it lies on the path of every recovery. Nothing writes it until someone else has attacked this design.

## Where the date goes

The reason already ends in `(proposal DIGEST)`. It can name a deadline before that, such as `(until 2027-01-17)`. Earlier releases then read the order as ever, and records need no new version. A trustee's program refuses to sign an order whose deadline is missing or far off.

## What does not work

**To check the clock when a caller posts the order.** A witness that starts must take any fence that one other witness shows, since a quorum that answered the fence and the quorum that it asks may share only one honest member. A single lying witness would so hand the lapsed order to each that restarts, and to the leader, which stops at the first that it sees. A recovery that is delayed past the deadline would also be stranded with half of its answers.

## The rule

**A cosigner that has cosigned after the deadline never takes the order, from anyone. Any other takes it at any time.** A leader, a replica or a client ignores an order if it holds a checkpoint of that epoch whose quorum's time is after the deadline.

- An order that a quorum has answered never lapses. That quorum shares an honest witness with any that cosigns later, and that witness would have done both.
- An old disk is safe. A witness that has answered cosigns nothing more, so none of its disks shows a later cosignature.
- While writes are stopped nothing is cosigned by a quorum, so a slow recovery keeps its order.

## What an attacker should try

- A witness stores only the time at which it first cosigned a tree. In an idle registry it forgets the later ones when it restarts, and so does one that is wiped. Each such witness can be fenced alone, for the rest of the epoch.
- A commander's slow clock drafts an order that has already lapsed. The refusal must name a way on, though `ChooseFence` keeps an order once it is signed.
- Trustees who each draft the fence by themselves must arrive at the same text, also around midnight.
- Statements of erasures have no deadline either.
