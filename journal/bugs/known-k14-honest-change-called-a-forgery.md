# An honest member's change was called a forgery, and its key was listed as the one that signed it

**Found by** a model reproducing known issues.

**How it showed.** Under a false seal, a replica proved to a member that it held a block, and the member added a record. The audit counted a proven forgery,
and `explain key:` put the member's key first.

**Cause.** A false seal leaves no claims, so the verdict is `unauthorized`, and the reports went by the class alone.

**Fix.** A change that had its parties' authority, and lacked only numbers, a record or a contact, is in doubt if a false seal precedes it. The report
and `explain` name that seal, do not count the change as a forgery, and do not accuse its key. A change without authority gets no such doubt,
or one false seal would excuse every theft.

The certified class stays `unauthorized`. To call it `dependent`, every replay would have to compute the state's root at every seal, which
takes far longer than the hour that a recovery has. Nor could it know what the false state held. The find's script asks for another class, though its own
sketch of a fix does not, so the test below replaces it. It runs the same programs, and checks the words that the promise is about.

**Test.** `TestAMemberWhoReliedOnAFalseSealIsNotAccused` in `internal/e2e/irregular`.

## Why no fix exists

The class is part of the verdict, and so of the quarantine root. Logs keep their verdicts under rules 1 to 7, so no program may certify another class for this log.

Nor could a later version be exact. Take two logs with a false seal, and then a holder's edit of a record that it lacks. In one the false state had the record, and the holder was misled. In the other it had not, and the signer knew.
The logs differ only in a root whose preimage the intruder need not show. A version could at most add a class for "in doubt", which is what the programs' words say now.
