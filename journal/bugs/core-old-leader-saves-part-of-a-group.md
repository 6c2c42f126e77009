# An upgraded replica had a leader of 0.14.0 save a part of a group

**Found by** a model acting as tester of the core, as `core-old-leader-saves-part-of-a-group`.

**How it showed.** In a rolling upgrade, a group of three whose second change was invalid came back as saved, refused, refused.

**Cause.** Release 0.14.0 takes a parcel with a group at the same path as later ones, and [admits its changes one by one](leader-saves-a-part-of-a-group.md).

**Fix.** Before a term's first group, a replica asks the leader for a call that only 0.14.0 serves. If it is there, the request is refused with `retry`, but for changes that are in the log already.
A new path for groups would have been plainer, but would have refused them under leaders of 0.15.0 to 0.18.0 too, which handle them rightly.
The replica's status still says `groups`, since a client that is told otherwise sends the same changes with no group.

**Test.** `TestALeaderThatWouldSaveAPartOfAGroupIsNotSentOne`, seen failing.

**Cost.** One round trip a term. A replica that itself runs 0.14.0 still parts a group that is sent to it.
