# `rule`, run again, ruled the holder's true key stolen

**Found by** a model acting as tester of the operator's tools. 0.13.0 shows it too.

**How it showed.** A thief's key had replaced a holder's own. `rule --stolen key:holder:HANDLE@N --void N` ruled it stolen, and voided its addition. The same command then ruled the true key stolen too, with status 0. A recovery would have voided that key's later changes.

**Cause.** A handle stands for its holder's only key, in the state under the ruling so far. The first run had changed which key that is.

**Fix.** A handle also stands for the keys whose addition fell under the ruling. The second run now finds two, and asks for digits. `explain` resolves handles in the same place.

To resolve handles with no ruling was rejected, since that takes another replay in each step.

**Cost.** Under a ruling, such a holder's keys must be named by their digits.

**Test.** `TestARuleThatIsRunAgainTakesAHandleForNoOtherKey`, seen failing. It stands in for the tester's script, which takes the second run's refusal for a failed set-up.

**Is it as strict as the script?** Not at first, by the review of a model acting as tester: it did not check that the ruling stays the same, or names the thief's key. It does now, also after a run with that key's digits. It still has no kill and no recovery, and accepts a refusal where the script demanded status 0. The script with only that refusal allowed passes on the real programs, kill and recovery included. So it does without `--void`, and if a second stolen key added the thief's.
