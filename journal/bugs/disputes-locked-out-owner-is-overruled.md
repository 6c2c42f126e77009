# A thief won a conflict of disputes by removing the owner's key

**Found by** a model acting as tester of the fixes to disputes.

**How it showed.** The owner confirmed a sale with its removed key, and the thief disowned the sale. The thief's file was taken.

**Cause.** Since commit 0ec11e6a, a file by a removed key holds back no other, and some harmful files were still taken. No release has this.

**Fix.** [Every file that adds to the ruling now waits](disputes-forged-gift-takes-an-allocation.md). A conflict is also printed before the routine reasons, which could push it out of a shortened list.

**Test.** `TestAThiefWinsNoConflictByRemovingTheOwnersKey`, seen failing.

**Cost.** None of its own.
