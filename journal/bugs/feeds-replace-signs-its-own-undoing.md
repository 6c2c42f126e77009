# An intruder had `as-set replace` sign a second change that erased the list just saved

**Found by** a model acting as tester of routes, feeds and exports.

**How it showed.** A forged list said that one of its pages lay at the AS number itself. The holder's replacement signed that page's removal, which the leader refused and the intruder logged. The recovery kept it, and the set was gone.

**Cause.** A removal empties the set's own field as a marker for the rules, and took its address from the served list. In the AS number's record that field is the list.

**Fix.** Removals are worked out after the new list, and none is made at a place that it needs: an AS number, or the address of one of its pages. Readers parse stored lists as before.

**Cost.** None.

**Test.** `TestAReplacementSignsNothingThatErasesItsOwnList`, seen failing.

The find's script cannot be set up under version 7, which refuses the forged fields and has no pages to remove. A second model checked that the test, under version 6, is as strict. It plants the same page and runs no recovery, but fails as soon as the erasing change is sent, without which an intruder has nothing to log.

**Checked** before 0.14.0, by a model that wrote neither fix nor test. The test is as strict as the script. With removals allowed at an AS number, it fails at the erasing change.
