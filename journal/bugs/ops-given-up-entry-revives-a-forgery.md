# Giving up the entry that removed a key made that key's forgery valid

**Found by** a model acting as tester of [the fix for revived forgeries](ruling-revives-a-proven-forgery.md).

**How it showed.** A key's removal is in no source, and a ruling gives it up. A later change that the removed key signed then stood, and the recovery certified it with nothing listed.

**Cause.** Revived forgeries were found by replaying without the ruling, and that replay lacked the lost entries too.

**Fix** (`internal/audit/revived_lost.go`).

- If the directory has progress from before the loss, the replay without the ruling goes on from that. It then has the lost entries' effect, and names exactly the changes that they kept out. `revive_untried` covers none of those. Progress that was made under a ruling is not built on.
- Otherwise every change that stands after the first lost entry is listed as untried, and needs a decision from the ruling and from each trustee's check. What an earlier recovery judged is left out, since its quarantine stays.
- An unsigned draft of 0.6.0 that gives up entries is drafted again before keys at hand sign it.

**Why no shorter list is safe.** Take two logs that differ in one lost entry. In the first it removes key K, and the intruder later logs a change X that K signed. In the second it removes some other key, and K's owner sends X. With the log key, the intruder makes each later seal of the first log hold the state that the second would have. Witnesses and mirrors check no state, so they cosign both. All that survives then differs only in the hashes above the lost entry, and those hide its contents. Any change after the loss can be X. So a rule that clears one of them from the log certifies a forgery in some log that it cannot tell apart.

| Evidence that we considered | Why it clears nothing |
|---|---|
| Seals after the loss, and snapshots that match them | Only the log key's holder can log a forgery, and it chooses the seals. A seal from before the intrusion would do, but nothing dates a quiet intrusion. |
| No entry after the loss breaks a rule | X breaks none once the removal is gone, and the intruder need log nothing else. |
| The change's stamp | Its signer chooses it. |
| A member's receipt for the removal | It supplies the entry, which is then not lost. |

Putting the agreement into the `give_up` that a refusal offers would have kept scripts working. It lost because those scripts would go on certifying the forgery.

**Cost.** Without earlier progress, a ruling that gives up entries with changes after them is now refused once more, as `revived-forgeries`, until it has `revive` or `revive_untried`. `trustee check` needs the matching flag. The log is read again from the loss, until 262,144 changes are listed.

**Test.** `TestGivingUpAKeysRemovalRevivesNoForgeryUnseen`, `TestProgressFromBeforeALossTellsTheForgeryFromHonestChanges`, `TestProgressUnderARulingClearsNoChangeAfterALoss`, `TestEachTrusteeMustAgreeToTheChangesAfterALoss` and `TestKeysAtHandDoNotSignALossThatAnEarlierReleaseDrafted` in `internal/recovery`.
