# One member's large bundle got other members' small changes refused

**Found by** a model acting as tester of stress and overload.

**How it showed.** During a sale of 60 ranges with a contract of 4 MB, about one small change in ten was refused at once as busy.

**Cause.** A draft closed at 16 MiB for everyone, and parcels waited only for a draft that was full by its count.

**Fix.** The last 4 MiB of a round are kept for changes of up to 64 KiB. A parcel with a larger one waits for the next draft.

**Test.** `TestLargeDocumentsLeaveRoomInARoundForSmallChanges`.

**Cost.** A round takes 12 MiB of large changes, not 16.
