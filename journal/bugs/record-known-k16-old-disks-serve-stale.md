# Replicas on old disks served a state from before a saved change

**Found by** a model reproducing known issues.

**How it showed.** All five replicas started on old disks while the mirrors were down. RDAP and WHOIS showed a record that a saved change had
replaced.

**Cause.** `serveOnceCurrent` served after 5 s whatever the witnesses had said. `boot` likewise gave up on a peer's newer checkpoint after 10 s.

**Fix.** A starting replica answers no read while it can tell that it is behind: a peer or mirror shows a later fully cosigned checkpoint, or an
honest witness has signed two later rounds. One later round may be open and never saved, so waiting for whatever the witnesses have seen would stop
reads in every outage of the mirrors. That round holds reads back only if a majority of the replicas answers and nobody has it, since an open round is
on a majority's disks. A fence, or a quorum of witnesses that is not beyond the replica, ends that wait.

It costs availability: such a replica gives 503 until a mirror or a peer supplies the history. Someone with the log key who has led the witnesses two
rounds on keeps restarted replicas from answering until the recovery.

The first fix gave up when no quorum of witnesses answered, though a mirror or enough witnesses to include an honest one could still show later history.
Starting peers then took that replica's word. Now it goes by whoever answers, which adds up to 2 s to a start among silent cosigners. A replica that reaches nobody,
or is alone and one round behind, cannot tell and serves. It vouches for nothing to its peers, and nor does one whose checkpoints have stopped.

**Test.** `TestOldDisksAnswerNoReadWhileTheMirrorIsDown`, `TestOldDiskGoesByTheMirrorWhenNoWitnessAnswers`, `TestOldDiskGoesByFewerWitnessesThanAQuorum`,
`TestOldDiskThatCannotTellServesButVouchesForNothing`, and against too strict a rule `TestOneOpenRoundDoesNotStopReadsAfterARestart` and
`TestOneLyingWitnessCannotStopReads`, in `internal/replica`.
