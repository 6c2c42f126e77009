# A ruling with an empty list made a proposal that no trustee could read

**Found by** a model acting as tester of the trustees' mailbox (`board-empty-give-up-makes-a-proposal-unreadable`).

**How it showed.** With `"give_up": {"entries": []}`, each trustee was told that the proposal had been edited, and `recover` waited for ever.

**Cause.** A proposal must come back the same when it is read and written. An empty list was written once, and not the second time. The commander never parsed its own letter.

**Fix.** Empty lists are left out. The seeded test then showed the same for a ruling that has nothing but empty lists, such as `{"stolen": []}`. The commander parses its proposal before it drafts the fence, and each letter before it posts it. A reason or a member's name that is not UTF-8 is refused by name.

**Tests.** `TestAnOddRulingOrReasonIsReadByTrusteesOrRefused`, in `internal/incident/preflight`, and `TestHundredsOfMembersGetTheirKeysThroughTheMailbox`.
