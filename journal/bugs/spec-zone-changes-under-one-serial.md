# A reverse zone changes under one serial

**Found by** a model acting as tester of outside formats in 0.11.0, as a lead. A model that checked the leads reproduced it on the programs before 0.14.0.

**How it shows.** Two runs of `export --format zone` at one checkpoint, with different `--zone-ns`, wrote different SOA and NS records with the serial 16777293. A secondary keeps the old ones until the log grows.

**Cause.** The serial is worked out from the checkpoint alone.

**Fix.** A follower, and `export --out`, read the start of the zone that they replace. If its serial is not behind the checkpoint's, and the checkpoint or the name servers differ, the new one is its successor. A hash of the names would not do, since a serial must rise. The file of a later checkpoint is ignored.

**Cost.** After such a change a zone's serial depends on its file, until the log has overtaken it. Standard output, or a new file, has no earlier zone to go by, and gets the checkpoint's serial. The manual says so.

**Test.** `TestAZoneDoesNotChangeUnderOneSerial`.
