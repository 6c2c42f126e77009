# Rulings on sets, and an incident that spans the upgrade

**Found by** a model acting as tester of the fixes to rulings and audits, on the real programs. Each test was seen to fail first.

| How it showed | In 0.12.0 | Cause | Fix | Test |
|---|---|---|---|---|
| Entries were lost, and the incident went on with this release. It passed over the progress that 0.12.0 had saved before the loss, so under `revive_untried` a proven forgery was certified. | No | `replay.Logic` rose to 3, and that progress cannot be worked out again. | Logic 2 gave the same verdicts, so it still stands in for lost entries. | `TestAnUpgradeKeepsWhatProgressFromBeforeALossProves` |
| Under version 6 an excepted large set lost its pages, with no caution and no draft. | Yes | Only lists that fell were looked at, and there a list stands without its pages. | Such a list is read from the log. A page counts if its address and hash are the list's, and its change merges nothing else. | `TestAnExceptedSetChangeOfVersion6StandsWithItsPages` |
| Workers of 0.12.0 were taken. The audit missed a forged fact of old rules, and so did later ones in that directory. | No | The workers' protocol kept its version. | It is now 10. | `TestNoReleasedWorkerOfAnotherLogicIsGreeted` |
| A set came back unlisted, if a thief had deleted its AS number's record before version 7 was adopted. | Yes | That deletion is an edit that blanks fields, and names no set. | Blanking a set's own field counts as ending it. | `TestASetThatARecordsDeletionEndedBeforeAnAdoptionIsListed` |
| An exception that 0.12.0 had certified without its pages had the next recovery refused. Adding them restored nothing. | No | The earlier quarantine was not consulted. | Nothing in it is asked for. | `TestNoPagesAreAskedForAChangeThatARecoveryHasSetAside` |
| With trustees at hand, the replay up to an adoption ran while writes were stopped. | No | Their audit before the fence makes no lists. | It does that replay. | `TestTheReplayUpToAnAdoptionComesBeforeTheFence` |

Two messages were untrue as well: that no audit lists an unapproved fact of old rules, and that only leaders up to 0.8.0 admit what it lists. Any leader lets a holder with no numbers set its country.

**Cost.** If pages of version 6 fall, an audit reads each excepted entry once more.
