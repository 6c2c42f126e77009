# With new keys for over 320 members, the trustees' signatures never reached the commander

**Found by** a model acting as tester of the trustees' mailbox (`board-many-member-keys-strand-the-signatures`).

**How it showed.** Each trustee signed the record, and only then read "too large for the mailbox". Writes stayed stopped until people carried files.

**Cause.** A reply has 198 bytes for each holder in the order, and a trustee's letter could have 64 KiB.

**Fix.** A trustee's letter may have 2 MiB. An order travels with the record only if, with every trustee's signature, it fits the letters both ways. A larger one is left out, the trustees' screens say so, and they sign it once the epoch is open. If mirrors that are not yet upgraded refuse the long letter, the trustee posts the record's signature alone. An earlier commander or trustee is [still stranded](board2-one-old-party-strands-many-member-keys.md).

**Tests.** `TestHundredsOfMembersGetTheirKeysThroughTheMailbox`, in `internal/e2e/board`; `TestAnOrderThatIsTooLargeToTravelIsKeptForLater`; `TestTheRecordsSignatureGetsPastMirrorsThatTakeNoLongLetter`; and `TestEveryRecoveryThatPassesItsTrialCanFinish`.

**Cost.** A mirror may hold 2 MiB for each trustee. An order whose draft passes 8 MiB takes a second round of signatures, even if the record goes by file.
