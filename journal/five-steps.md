# Splitting the recovery and the replay's job

## The problem

Two types had to change for a check that starts from a vouched state, and for a ceremony without files. Neither could be changed safely.
`recovery` had 110 methods in 24 files, and embedded its options, its outcome and the work that it held, so any method could change any of those. `replay.Job` had 40 fields, whose combination chose the algorithm, and callers copied a job and cleared the fields that they thought of.

## The recovery

| Part | Holds | Methods |
|---|---|---|
| `surveyor`, and `stage.next` | How far the directory shows earlier runs to have come, and a pure choice of the next step | 7, 1 |
| Prepare, Fence, Draft, Open, Finish | One step each, given the result of the one before | At most 14 |
| `view`, `request`, `standby` | What the steps share: the chain and sources, what is asked for, and work that is held while signatures are awaited | At most 15 |

**A wrong guess.** The plan was to choose any of the five steps from the files that are present. Only Open and Finish can be entered that way. A fence or a record on disk may have been damaged, replaced by a signed copy, or overtaken by another record, and only the first three steps can tell. They are cheap when their work is done, so they always run.

**One change of order.** An earlier draft is now reviewed before the fence is signed, and no longer after. That made the steps a line, and a ruling that was left out is asked for before the trustees are troubled.

**What did not fit a line.** The trial on the running registry runs before the order is signed and again before it is sent, so Prepare hands it to Fence. And each audit of the head sends the fence again, so the result of Fence has `send`, which Draft calls.

The package is no shorter: each type lists what it uses. No step embeds anything. The exported `Options` still embeds `audit.Setup`, which the steps read only through the view. That cost one slip: the count of keys at hand was compared with the trust file's quorum, and not the newest. `TestKeysThatWereAQuorumInAnOldTrustFileDoNotCostTheOthersTheirBriefing` was seen failing on it.

## The replay

A `Log` is the entries, the epochs and the machines. `Replay`, `WithoutRuling`, `JudgeAuthority` and `CheckSeals` each take one, and their own options. A state that a check may start from belongs in `Prior`.
Inside the package one pass is still one `job`, since all four run the same pipeline, but its counting and its check of seals are parts that no caller can set.

No stored format, verdict or root changed. The tests of both packages passed with only their calls rewritten.
