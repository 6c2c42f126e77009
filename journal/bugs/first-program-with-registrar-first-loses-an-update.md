# A program that puts the registrar's signature first can lose an update (open)

**Found by** a model acting as tester of [the fix in the commands](relay-registrar-first-loses-an-update.md), which left it open. 0.13.0 shows it too.

**How it shows.** Two contacts draft a new name from one checkpoint, and the registrar's signature is the first on both. Posted over HTTP, or with the Go client, both are saved. With that signature last, the second is a conflict.
The commands of 0.13.0 and earlier keep the order that they are given. So do today's, if their lookup of the pool fails.

**Cause.** The state names a write by its first signer, and the leader lets a key overwrite its own write unseen.

**Test.** `TestKnownIssueAProgramThatPutsTheRegistrarFirstLosesAnUpdate`.

**Untried.** No fix in the leader was built, and none is shown to be impossible. There are three ways, and no time was left to test one:

- Deny the exemption to a change of several signers whose first is the registrar. That is a few lines, but refuses a bundle that one contact signed after the registrar, if it writes an object twice.
- Read the earlier entry, and compare all its signers. That puts a read of the log into admission.
- Have the leader reorder the signatures, which are outside the ID. The logged entry then differs from the one that was sent, which every released client would have to be tested against.
