# One frozen witness held up a recovery's base for 30 s

**Found by** the board's incident with `--bare-quorum`: its step "the trustees publish their base" took 29 s, with the links idle.

**How it showed.** A trustee on a quick link learned of the record before the witnesses had cosigned anything under it. It then said nothing for 30 s, and members could not start from the new base.

**Cause.** A look for the opening ended only with a quorum, or once all had answered. So it waited 15 s for the frozen witness, although all the others had said no. By then the opening seemed late, and a look for a rival record waited as long again.

**Fix.** The look ends once too many have said no to leave a quorum.

**Test.** `TestALookThatCanFindNoQuorumWaitsForNoFrozenWitness`.
