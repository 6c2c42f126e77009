# Damage hid every later document of a pack, and the node then deleted them

**Found by** a model following up earlier testers' leads.

**How it showed.** One bit flipped in the heads of two neighbouring documents of 4 MiB. `audit` called the five intact
documents after them missing. A mirror that started on that disk rewrote the pack without them.

**Cause.** `scan` gave up after 8 MiB with no frame and returned no error, so its callers took that for the end of the
file. It also believed the first sound head after damage. A member can write such a head inside a document, with a length
that covers the frames after it, or runs past the end of the file so that they look like a torn write.

**Fix.** A file is read to its end, and a stream that is given up returns an error. After the first damage a frame counts
only if it matches its hash. Two bounds keep that from being a way to stall a reader. The holes of a sparse file are
skipped. The bytes hashed in vain are limited, since one document can hold 87,000 false heads of 4 MiB each: past the limit
the pack counts as unread, and is appended to but never cut or rewritten. A damaged pack costs one more pass of hashing.

**Test.** `TestDocumentsAfterLongDamageAreFoundAndKept`, `TestFrameCraftedInsideADocumentSwallowsNoLaterOne`,
`TestPackThatIsTooCostlyToReadIsNeverRewritten`, `TestStreamThatIsGivenUpDoesNotPassForWhole`,
`TestSparsePackIsReadToItsEndWithoutItsHoles`.
