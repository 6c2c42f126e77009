# A replica that got its seed by `--deliver` waited for ever after a new disk

**Found by** a model acting as tester of a pilot's first months (`pilot-await-seed-keeps-an-emptied-replica-waiting`).

**How it showed.** Its settings still had `await-seed`. It logged "waiting for the seed", beside two peers that served that very epoch. With `--seed` alone it exited.

**Cause.** It asked only its own two directories whether the epoch had opened.

**Fix.** A replica with no data and no seed asks its peers. If one serves the epoch of its log key, or a later one, it starts empty and catches up. It stops asking once a delivery has begun.

**Not taken.** Asking the public URLs or the cosigners. An intruder may still answer at the first, and the second show an open epoch before any replica has its seed. Either could end a wait that the recovery counts on.

**Test.** `TestAReplicaWhoseSeedWentWithItsDiskCatchesUpFromItsPeers`, in `internal/e2e/incidents`.
