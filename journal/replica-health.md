# What a replica's health goes by

**The problem.** One timestamp, set whenever a checkpoint was published, decided whether a replica said `ok`, vouched to a starting peer, looked for a fence, and what it took the witnesses' time to be. Five finds came from it. A full disk publishes its old checkpoint every 2 s, a slow clock keeps a new note from being published, and a leader that refuses every change publishes as usual.

Package `health` now has a `Pulse`, which says when the cosigners were last seen at work, and `Judge`, a pure function from that and the other facts to every report. Its scenarios are text files, like those of `lead`.

## What is a sign of life

The options were weighed by reading, and only the last was built.

| Option | Why not |
|---|---|
| The size or the quorum's time has grown | It cures the full disk, and keeps the slow clock's false `stalled`. |
| Any note that verifies | The reverse. A hostile leader could also hide a fence by repeating one. |
| A note that comes in a new Raft entry | A new session replays entries too, and the leader may be the intruder. |
| The time of the tenth newest witness has grown | It goes back when witnesses with fast clocks leave the quorum. |
| **More witnesses than may lie each show a later time than they had** | Chosen. No two clocks are compared. |

That is still too weak for the fence: nine liars and one witness that the fence has not reached could keep a replica from asking. So the search for a fence goes by a second time, that of the whole quorum. A slow clock then costs a few needless questions, and no false report.

## Who says that writes are refused

The record, the fence and the leader. Each replica asks the leader once a second, by the call that it already used in an outage, so peers of earlier releases answer it. To ask at each probe would put a round trip before every client's first write.

## Not done

`cadastre follow` does not share `Judge`. It has no leader and vouches for nobody, and its own test of news already ignores a repeated note.

## A wrong guess

Making a fenced replica look for the next record at once seemed harmless. It made catching up quicker than a warning on which a test had relied, and so [uncovered an older bug](bugs/old-disk-answers-a-round-short.md).
