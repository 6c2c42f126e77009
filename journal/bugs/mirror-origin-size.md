# The mirror could not read an upload in tlog-mirror v0.1.0

**Found by** a model that read 0.7.0 against the specification's tag.

**How it showed.** An `add-entries` request in the tagged form got 400, "unexpected EOF". Reading the rest of the tag showed one more: after a restart, and with a later checkpoint pending, an upload that
ended at the mirror's own checkpoint got 409.

**Cause.** The mirror followed a draft, in which the origin's size took two bytes. The tag has one.

**Fix.** No origin is empty or has over 255 bytes, so only the draft's form starts with a zero, and the mirror reads both. The leader sends the draft's form in an epoch of the old kind, whose mirrors may be
of 0.7.0, and the tag's otherwise. So nothing is negotiated. An upload may always aim at the mirror's own checkpoint.

**Tests.** `TestUploadIsReadInTheSpecsFormAndInThatOfTheLastRelease`, `TestOnlyAnEpochThatEscrowsIsFedInTheSpecsForm`, `TestAddEntriesAnswersAsSpecified`.
