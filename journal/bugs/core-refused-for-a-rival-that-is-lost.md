# A valid change was refused because of a sale that was never logged

**Found by** a model acting as tester of the core.

**How it showed.** A member read at a follower that it had got a block. The leader, whose disk was slower, said that it did not hold it.

**Cause.** A refusal skipped its wait if the leader's saved state refused alike. Followers can show the next round first, and that one allowed the change.

**Fix.** The wait is skipped only if every open round refuses alike too. While a round is open, a refusal costs one more trial.

**Test.** `TestRefusalWaitsIfAnOpenRoundAllowsTheChange`.
