# WHOIS `-m` left out pieces of split records, and listed objects that lie in others

**Found by** a model acting as fixer, from a tester's lead.

**How it showed.** A record began behind many others in one holding, and went on in the next after a deleted or sold part. `-m` lacked its later piece, and the answer verified.
On 300 random registries with split records, 13% of the lists differed from the outermost objects of `-M`. Some had objects that lie within another.

**Cause.** A jump over a listed object looked only at what covers the next number, which a gap does not show. It also ran on through objects that cross each other.
And an object counted as outermost without asking what covers it, if it began where its name does.

**Fix.** Each object that no listed one contains is checked against what covers it. A jump passes one object, and also asks for the first record with an extent above it.
Filtering the pages of `-M` would be simpler, but would read every assignment of a /8 to list its holdings.

**Cost.** One more proof for each jump, and for each of a first page's first 16 objects. A verifier writes the answer again, so this is wording 4.
Only answers to `-m` and [`-M`](whois-hides-pieces-of-a-split-record.md) have it: older releases verify all others as before, and say of those that they need a newer program.

**Test.** `TestTheOutermostIncludeAPieceBeyondAGap`, `TestAnswersSavedInVersion3StillVerify`, and `TestEveryObjectInsideARangeIsListedOnce`, which runs 40 seeds and passed 400 once.
