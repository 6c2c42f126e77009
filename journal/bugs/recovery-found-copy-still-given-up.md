# An unsigned draft kept giving up saved updates after their copies had turned up

**Found by** a model acting as tester of the recovery.

**How it showed.** A record was drafted under a `give_up` while two mirrors were out. They came back before anybody had signed.
The next run, with every copy and no ruling, signed the old draft, and a saved update was lost.

**Cause.** A draft was kept unless the keys or the ruling had changed. The sources were never asked again, and trustees at hand
signed before the audit ran.

**Fix.** Before anybody here signs, a draft that gives up a branch or entries, or adopts a list, is compared with the sources. If
they hold more, it is drafted anew. If a trustee has signed, the run warns. Drafting anew on every run lost: a late answer changes
the digest, and would void the copies that trustees are signing. Such a run settles the head once more, which can take some
seconds.

**Test.** `TestAnUnsignedDraftGivesUpNothingThatHasTurnedUp`, `TestAnUnsignedDraftAdoptsNoListOnceTheTrueOneTurnsUp`,
`TestASignedDraftStaysAndWarnsOfWhatHasTurnedUp`.
