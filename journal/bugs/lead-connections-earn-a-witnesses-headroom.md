# One address's connections earn the headroom that was meant for witnesses (open)

**Found by** the script of [an earlier find](stress-resent-changes-exhaust-memory.md), which passes on 0.17.0 and fails on 0.18.0.

**How it shows.** 1,000 connections with no key, each resending two large changes, took a replica from 126 to 1,181 MiB, where the script stops. With `GOGC=25` it passes.

**Cause.** Most likely [the collector's pace by stacks](../thousand-witnesses.md), which came with 0.18.0: anyone's connections have stacks too. `GOGC` turns that pace off, but also shortens the usual one, so the run does not prove it.

**An idea for a fix.** Give the headroom for the number of cosigners, which the record states.

**Test.** `TestKnownIssueOneAddressesConnectionsEarnAsMuchHeadroomAsAThousandWitnesses`, of the pace alone.
