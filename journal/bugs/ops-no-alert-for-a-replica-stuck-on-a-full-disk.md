# No alert fired for replicas that were stuck on full disks

**Found by** a model acting as tester (`ops-no-alert-for-a-replica-stuck-on-a-full-disk`).

**How it showed.** Two of five served an ever older state, and in seven hours no shipped rule fired.

**Cause.** The only rule on a checkpoint's age took the newest of all replicas. No metric showed a cosigner's full disk.

**Fix.** `CadastreReplicaBehind` looks at each replica, and `CadastreDiskFails` at the new `cadastre_mirror_disk_fails` and `cadastre_witness_disk_fails`.

**Test.** `TestPrometheusTakesTheAlertRules`.
