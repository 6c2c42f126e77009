# A record that a trustee's agent declined stayed in the ledger

**Found by** a model acting as tester of the operator's tools.

**How it showed.** A trustee declined at the agent's dialog, and was then refused the corrected record.

**Cause.** The ledger was written before the key was asked.

**Fix.** A copy of the record is signed first. The signature is handed on only once the ledger has its line.

**Test.** `TestARecordThatTheAgentDeclinedBindsNoTrustee`, seen failing.

**Cost.** None.
