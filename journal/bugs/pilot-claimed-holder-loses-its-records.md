# The manual's steps for a stolen custodian's key lost the records of a member that claimed meanwhile

**Found by** a model acting as tester of a pilot with a custodian.

**How it showed.** During the theft, an honest `reconcile` gave a new holder a row, a route and an assignment, and its member claimed it. After the manual's steps, all three were gone.

**Cause.** The steps excepted only the claim, the enrolment and the transfer, and left the rest to `reconcile`. That never touches a claimed holder.

**Fix.** The steps now except every genuine change that the custodian signed for such a holder. `rule` names each holder for which that is still to do, with the command that selects the changes.

**Test.** `TestAMemberThatClaimedDuringTheTheftKeepsItsRecords` has the tester's scene, and follows the new step. The tester's script has the old selection built in, so it still loses the records.

**Cost.** The trustees check one more list for each claim. If they pass over it, the records fall, as their ruling says.

**Not taken.** Excepting the changes unasked, or offering them in the member's notice. The thief signs with the same key, and only the old database tells which are genuine, so a notice would ask a victim to sign the thief's route.

**Checked** before 0.14.0, by a model that wrote neither fix nor test. The test demands the row, route and assignment, as the script does, and that the thief's route falls. It fails once `rule` names no claimed holder. It follows the new step, so it does not show that the old steps are safe: they are not.
