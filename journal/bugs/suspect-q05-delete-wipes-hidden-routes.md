# `record delete --holding` and `--replace` wiped routes that a thief had hidden

**Found by** a model acting as tester of the project's own list of suspected bugs.

**How it showed.** A thief ended a route and a delegation. The holder saw only a description, and deleted or replaced the record. The recovery restored neither.

**Cause.** Both commands signed a change that means every field, whatever the true record has.

**Fix.** From version 5 of the rules, they sign an edit or a merge that removes by name the fields which they read.

**Wrong guess.** `--replace` of an assignment was changed too, and `TestRecordCommandsWipeNothingThatAForgeryHid` failed. There the signer does mean the whole record, and no route is at stake.

**Test.** `TestTidyingARecordWipesNothingThatAForgeryHid`, also for a record that the forgery left with no field.

**Cost.** Histories show an edit in place of the deletion. A holding's record in separate parts is deleted part by part, with `--at`. This fix broke [orders](signing-deletion-order-is-outrun.md) and [the deletion of some sets](signing-deletion-leaves-a-set.md).

**Left.** The report still does not list as *not restored* a route that a logged deletion of this kind has wiped.
