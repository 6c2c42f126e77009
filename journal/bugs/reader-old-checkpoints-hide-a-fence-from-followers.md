# Old checkpoints hid a fence from a follower

**Found by** a model acting as tester of clients and readers.

**How it showed.** A replica handed out withheld checkpoints, one every 2 s. 45 s after the fence, the follower gave no warning.

**Cause.** It asked the cosigners only when no checkpoint had arrived lately.

**Fix.** It also asks while the newest was not cosigned lately. In a fenced epoch, `/healthz?writes` says `stalled`.

**Test.** `TestNoTrickleOfOldCheckpointsKeepsAFollowerFromTheCosigners`.

**Cost.** A follower whose clock is seconds out asks the cosigners every 2 s.
