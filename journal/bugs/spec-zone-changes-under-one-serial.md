# A reverse zone changes under one serial (open)

**Found by** a model acting as tester of outside formats in 0.11.0, as a lead. A model that checked the leads reproduced it on the programs before 0.14.0.

**How it shows.** Two runs of `export --format zone` at one checkpoint, with different `--zone-ns`, wrote different SOA and NS records with the serial 16777293. A secondary keeps the old ones until the log grows.

**Cause.** The serial is worked out from the checkpoint alone.

**Untried.** A serial must rise, so a hash of the names would not do. An export would have to read the zone that it replaces.

**Test.** `TestKnownIssueAZoneChangesUnderOneSerial`.
