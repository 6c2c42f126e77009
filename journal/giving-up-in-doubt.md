# Giving up what may have been saved

Some evidence fits two pasts. A round that one mirror holds, and that the witnesses no longer show, was either saved and then flushed, or never witnessed. A copy that ends in a longer history's hole is either the saved log beside a liar's round, or an old backup beside a damaged disk.

Each rule that picked one was wrong in the other past. To drop such a round [lost a saved sale](bugs/many-checkpoints-push-out-a-saved-sale.md). To keep it [let one mirror force a sale](bugs/one-mirror-forces-an-unwitnessed-sale.md).

So nothing picks. The refusal lists the choices and has no `give_up`. A ruling names each such history that it loses, by size, in `in_doubt`. An unsigned draft that loses one unnamed is dropped. A check calls the record wrong until its trustee names the same with `--give-up`. The record's format is unchanged.

The doubt is kept narrow, so that an ordinary ruling needs none of this. A round was not saved if a quorum of witnesses never signed it, since two quorums share an honest witness. A witness shows that by listing all that it retains from that size on. One reply holds 256 checkpoints and a witness keeps the last 3,600, so a shorter list is complete.

**Cost.** A refusal for a branch, and a check of its record, ask the witnesses once more for each round in doubt, for at most 10 seconds. With 256 checkpoints, or with too few witnesses up, an intruder can make the trustees choose where they had an offer before.
