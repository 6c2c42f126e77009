# A stall of three seconds ended an upkeep, with writes stopped

In 0.16.0, `operator upkeep` handed the signed record to a replica over a connection that is dropped after three silent seconds. That suits replicas, which must find a dead leader quickly. But a busy replica or a poor link then ended the command with "client connection lost", and told the operator to run it again. A test met it on an overloaded machine.

The call is harmless to repeat, so it is now made once more, over a connection that waits 30 s.

`TestAnUpkeepOutlastsACallThatIsCutOff` covers it.
