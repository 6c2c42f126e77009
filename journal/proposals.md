# Proposals: what the commander posts

**The problem.** Trustees signed the fence, which cannot be lifted, with only its reason on the screen. For an upkeep that was the word "upkeep". A signature on a fence also never expires, so one that was given for a false alarm, or for a milder ruling, counted for any other. And the commander could not see who was ready.

The [mailbox](mailbox.md) carries the letters. Package `board` says what they hold, and package `commander` is the side of `recover` and `upkeep`.

## What a fence commits to

A proposal has all of the record that does not depend on the head: the ruling, the keys, the roster and the members' keys. Its digest ends the fence's reason, as `stolen keys (proposal 3fa9…)`.

| Option | Why, or why not |
|---|---|
| A new line in the fence | Every witness of an earlier release would refuse it. |
| The whole digest in the reason | Each answer of a fenced registry quotes 200 characters of that, and 76 would be the digest. |
| **16 bytes of it in the reason** | Chosen. People compare 129 bits anyway. |

The proposal travels in the fence's file too, in comment lines that earlier releases skip. The words before the fence are those of the fence, and not of the proposal. So a trustee with a file and a trustee who attends hear the same ten.

A proposal's parser writes it again and compares. A field that a later release adds is then refused, and not signed unseen.

With a quorum of keys at hand nobody is shown anything, and the reason stays plain.

## The drafter's key

The first design, 6f7c0705, had none. But a thief with the operator's key could then wait until the trustees had confirmed a proposal by voice, and post under it a record that differs by one spare answer. Only the second comparison of words would catch that, and a trustee who signs it can sign no other. So the proposal names a key that stays in the commander's directory, and signs every letter. The new log key would have done for a recovery, but an upkeep's commander does not hold one.

That key also tells a command's own earlier runs from a thief in its slot. The mailbox alone cannot, since each run has a new deputy.

The price is that two directories no longer draft the same fence. A signed copy is therefore adopted if it differs only in the proposal that it names.

## When the proposal changes

Scripts send the fence, amend the ruling, and then bring back the signed copies. That must go on working. But a trustee who attends must never be asked to sign for a proposal that is no longer meant.

| Option | Why, or why not |
|---|---|
| Always draft the fence again | It strands the copies that are on their way. |
| Never, once anyone has signed | One early yes would fix the proposal, and the others could then only sign blind. |
| Draft again if anyone attends | Every run would need the mailbox before it could choose a fence. |
| **Keep a fence that was signed by file. Leave the mailbox's signatures there until they make a quorum.** | Chosen. Files behave as before, and attending trustees are simply asked again. |

If a fence was signed by file and the proposal then changes, the command withdraws its letter, and says how to draft a new one.

A record is the opposite case. Its first signature binds that trustee's ledger, so it is saved at once. A run that finds an unsigned record also reads the mailbox before it may draft another. A signature that is made between that look and the new draft is still stranded, as a file in the post would be.

## One way to take signatures

Signatures from the mailbox are written as signed copies into `DIR/signed`. Handing them over in memory would have saved a file for each. But the recovery's rules on competing drafts, and on orders for members' keys, would then have had a second input to get right, and a crash could have lost a signature that a mirror later withheld.

`upkeep --wait` runs the whole job again after each signature, as [a waiting recovery](standing-by.md) does.

## Who is ready

A `ready` counts for five minutes, only for the proposal that it names, and only if its checkpoint is within five minutes of the newest among the replies. An absolute age for the checkpoint would not do: if the intruder has stopped the replicas there is no fresh one, and nobody could ever be ready.

That rule is for recoveries only. For an upkeep nobody reads the log, so one hostile trustee's fresh checkpoint made all the others count as stale.

## What a letter may cost

The mailbox paces each slot by its bytes, and at first a letter could inflate to 32 MiB whatever its size. A thief posted one letter a second beside a true proposal. These are single runs on a loaded machine, from the fence's last signature until the epoch opened:

| The thief's letter | Before | After |
|---|---|---|
| A plain rival | 3.7 s | 1.3 s |
| Thousands of copies of a true receipt | 54 s, from 326 KB | 0.9 s |
| A reason of 15 MiB | 45 s, from 40 KB | 0.5 s |
| A ruling of 20,000 keys, just within the limit | not run | 5.1 s |

Four changes did that, and were measured only together. A letter inflates eightfold at most. A proposal in a letter has 2 MiB, and its reason 1,000 bytes. A rival's receipts are never checked. And the commander, like the trustees, parses a letter once, and not at each look. A goroutine for each slot would also have kept the questions moving, but would have left the thief a core of each laptop.

## The words

Ten words of the EFF's long list carry 129 bits. BIP 39 would take twelve. A test pins the library's list, since two releases must spell a digest alike.

## The stop

[Replacing a witness](figures.md#replacing-a-witness-in-0170) stops writes for 1.1 s with real `attend`s, against a target of 10 s. Files that a script signs in place take 0.9 s, so the mailbox costs 0.2 s and saves the carrying. In one run with a frozen mirror, 0.09 s passed from the record's posting to its third signature. These runs had no delay on their links.

## What the first run showed

The words stood above the file steps and five replicas' commands, and so had left the screen when they were needed. They now come last. Repeating them with every signature buried the trustees' lines, so they are repeated once, when a quorum is ready.
