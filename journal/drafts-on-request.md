# A holder asks for each undone change

## The problem

Up to 0.14.0, `notices` wrote an unsigned draft of each innocent change that a recovery had undone. To offer only drafts that a leader would take, and that revived nothing which was ended later, it replayed them on the recovered state in up to eight passes, and searched the log for tombstones that had expired. That was about 750 lines with 17 past bugs, and two more were open. All drafts had the stamp of the epoch's opening, so a seller's draft could get its buyer's refused. And a transfer that was withheld could hold up a later one.

The code guessed whether a holder still wanted a change, which only the holder knows.

## The design

`cadastre change again NOTICE INDEX` verifies the notice, and makes that one change as any command does: with a fresh stamp, and with the client's review of what it would end in the present state. The notice proves that one of the holder's present keys signed the original, and that the trustees did not void it by name.

A transfer gets today's `seen` and the original's `seq`, which is its date in the exports. So it needs no lookup of the original.

The two drafts that the verifier works out from proofs stay: a role that a contact lost, and the completion of an AS set. Notices of every format still verify, with their drafts.

## Options

| Option | Why not |
|---|---|
| Have the command call `notice.Redraft`, with the opening's stamp | All parties would get the same change without passing a file. But the seller's change would still get the buyer's refused. |
| Keep the writer's judgement of innocence, as a list in the notice | It needs a new format, and is the writer's unproven word. A thief's own notice now shows the command too, which gives it nothing: a transfer still takes the other party and the registrar. |

## The price

A holder who repeats a change that it later ended brings that back, as its own command would. The notice says so beside each. To [undo a later value or member](attack-rulings-0.15.md) takes `--replace`. A large AS set of version 6 whose pages stood must be replaced by hand.

`TestRepeatingEveryChangeGivesBackTheServedState` lets 50 random changes fall with an allocation, and repeats them all. Nine tests of what the writer withheld went with it.
