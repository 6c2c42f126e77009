# One rule for the head, and one way out

## The problem

Release 0.7.0 chose the head in three ways: by a quorum's answers, by a shorter history outside which the answers proved nothing saved, and by a ruling among
"choices". The choices weighed the witnesses' retained checkpoints, the ends of copies, mirrors' disks and what the replicas served. Of 631 bugs, 73 were in that
code (model-labelled), and 37 of those among the last 127. Three were open and could lose saved updates unseen: [a bare copy](bugs/bare-copy-is-weighed-only-at-its-end.md),
[a hole agreed to by size](bugs/holes-are-agreed-to-by-size.md) and [a hung replica](bugs/hung-replica-hides-anothers-round.md). Four fixes for them had been reverted or not tried.

All three inferred a fact that nobody had signed. No better inference exists: in an exhaustive model of 6 witnesses and 3 mirrors, 7,759 of 25,872 sets of answers
have no right head. [Escrow](vote-escrow-cosign.md) has the fact signed in new epochs. This entry is about the rule, which must serve old epochs too.

## Options

The figures count cases in that model, with one lying witness and one lying mirror. They are no probabilities.

| Option | Result |
|---|---|
| The largest escrowed answer among any quorum, with no look at the sources | Needs no proof. But one witness on an old disk beside the liars cuts a saved round silently, while a mirror shows its note. With two lying mirrors it loses a round in 27,928 of 99,396 cases. One liar could also make a recovery wait for one mirror. |
| **The shortest history that contains a quorum's answers and every note** | Loses nothing in 568,438 cases of the old kind, and refuses in 386,066. With two lying mirrors in the new kind it loses nothing either. |
| After a refusal, cut at the newest note | Loses a saved round in 198,578 of those. The cheapest attack is a phantom checkpoint, with the last note deleted. |
| Cut at what two of three mirrors answered | Can lose in 62,040 |
| Cut at what contains all three answers | Loses none, but exists in only 108,670 |
| **Mark the cut that contains each mirror's answer which the witnesses do not exclude** | Exists in 340,991, and loses none |
| Refuse where that history is excluded, and leave the rest to the marked cut | Built first. A recorded load then needed a cut with no fault at all: 20 witnesses and no mirror had the round. The cut lost nothing, but told every holder that something was given up. |
| Keep 0.7.0's search for a shorter head | It needs a survey of every cosigner's support, about 350 lines, and can end a head on one mirror's word. |
| **In the old kind, also take a history that a quorum vouches for, if the answers prove that nothing outside it was saved** | 30 lines on `Weigh`, which trustees need anyway for 0.7.0's records. The simulation finds no loss with it. It gives up two scenes with liars that the search settled, which now take a cut. |

## What the model left out

- **The mark needs the mirror's note.** The proof excuses an excluded answer because that mirror's saved rounds are under its note. The model always reads that note. A skipped or
  unread mirror's is not read, so no cut is marked then. In the new kind a mirror keeps no such note, and no answer is excused.
- **A cut need not contain a note that no source holds.** The intruder has the phantom's note, and can leave it on the only disk. If every cut had to contain it, operators
  would have to hide that disk to go on. So the cut names that note as given up, and says so.
- **Live answers exclude nothing.** A mirror that lacks a round in flight may sign it a moment later. The shorter-head search used to hide that from the monitor.
- **A hole can hide a saved round.** A mirror that alone has a long round can withhold the hashes around the end of the saved log. To give up that hole loses entries that
  honest mirrors hold. The old code tried to tell that from damage, in 139 lines. Now any copy or answer that ends in such a hole just makes it take a cut.

## What it costs

In an epoch of the old kind, a fence that meets a round which a quorum witnessed and no mirror has needs a second run, with the replicas as sources.
Nothing asks the replicas unbidden, since every way of doing so had a bug. A round that only the witnesses' retained checkpoints vouch for is no longer offered, though a cut can still name it.

What stays: the copy of a head's last entries, since an escrowed head may be at one honest mirror; an upkeep's kept tail; and the time limit on a mirror that alone claims a tail.

## Which cuts are offered, at release 0.14.0

The **marked** cut keeps every saved update, unless two mirrors have lied or lost their disks. All mirrors have answered, and it contains each of their answers, but for one that a quorum of witnesses excludes and whose note was read. It also contains all that is known to be escrowed or vouched for. Its last round may never have been witnessed.

The trustees choose one of `refusal.cuts`: the newest cosigned note that the sources hold, and whatever continues it among the mirrors' answers, the escrowed rounds, and each source as far as the witnesses' retained checkpoints vouch for it. Take the marked one, if there is one.

## Why an upkeep's draft carries entries

Witnesses cosign any hash that the log key shows them, and no epoch can follow a head whose hashes nobody has. So an upkeep's draft carries the entries that no quorum of mirrors is shown to hold.
