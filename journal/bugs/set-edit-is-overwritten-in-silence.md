# A recovered AS set lacked an edit or a page, and nobody was told

**Found by** the [earlier fix](set-edit-takes-a-hidden-slot.md), which left it open. Releases 0.9.0 and 0.10.0 have it.

**How it showed.** A forgery hid an edit, and then used and freed every other slot. The holder's next edit took the hidden slot, and the recovered set lacked the first one's members.
A second way turned up during the fix: a forgery moved a slot to another set, and `replace` of that set emptied it.

**Cause.** Both earlier fixes tried to pick a free place from what the replicas show, which the intruder chooses. Only a replay knows what a place held.

**Fix.** Version 6 of the rules [moves the older value aside](../moving-aside.md), so nothing is lost. The rest of this page is the first fix, which remains for entries under earlier rules.
A replay notes what each change displaces from a slot or a page, unless the change replaces that very set. If the recovered set misses it, the audit lists it, and the holder gets a notice.
That takes no new rules, and covers changes by older programs. The holder must still sign the set again: the recovery does not put the edit back.
The notice names the set and no member, since a list that it cannot prove would let anyone ask a holder to sign a stranger's members. The search for the place that has been free longest stays, as it makes the case rare.

| Option not built | Against it |
|---|---|
| Random names for edits | A record keeps each removed row, and is full after about 800. Only a creation frees them, which signs values that it has merely read, and ends imported aliases. |
| New rules that free those rows, or move a displaced edit | Nothing changes until an upkeep. Older readers would leave out edits with new names, and a page cannot be moved. |
| Work it out from the fallen changes, as for routes | A false seal can hide an edit with no change at all, and a deletion does not say what it hid. |

**Test.** `TestAHolderIsToldOfAnEditThatALaterOneOverwrote`, `TestAHolderIsToldOfAnEditThatAnotherSetsReplacementEmptied`, `TestAHolderIsToldOfAnOverwrittenPageThoughNoChangeFalls` and `TestNobodyIsToldOfWhatAHolderMeantToEnd`.
