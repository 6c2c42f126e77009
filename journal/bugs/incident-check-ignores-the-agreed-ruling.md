# `trustee check --wait --ruling` ignored that file if the record was there already

**Found by** a model acting as tester of incidents.

**How it showed.** A check was started again after the record had come. The record lacked a stolen key that the trustees had agreed on, and was signed with no warning.

**Cause.** The comparison used the audit that happened to be in memory, and only if its ruling reached an entry.

**Fix.** The file is read once the record is recomputed, and resolved at the record's head. One that cannot be read or resolved gets a warning too.

**Test.** `TestACheckThatBeginsAfterTheRecordCameStillComparesTheRuling`, seen failing.

**Cost.** If the file has `"irregular": "void"`, the audit under it is brought up to the head while writes are stopped.
