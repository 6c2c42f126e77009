# What a recovery can lose of old entries, looked at again

[Old logs](../docs/spec/old-logs.md) called all of its rows unfixable. [The argument](old-rules-and-old-epochs.md) holds for some. For the rest it rested on a rule of ours, so they are bugs.

## No fix can exist

A replay is a function of the log and the ruling. In each of these, two runs give the same input and need opposite results.

| Row | One run | The other |
|---|---|---|
| Hidden fields, a hidden set edit or page, an ended set | [The signer was misled](old-rules-and-old-epochs.md#entries-that-do-not-say-what-their-signer-meant) | It knew the truth, and meant to overwrite it |
| A contact's roles | A forgery hid the contact, and the holder adds it again to use it | The holder knew, and adds it with fewer roles to take the others away. To merge would leave that key a power that its holder withdrew. |
| A change of facts without the registrar's key | An honest leader logged it, as its rules allowed | An intruder did |
| A cut, or an unwitnessed round, in an epoch of the old kind | [The round was saved](old-rules-and-old-epochs.md#the-old-kind-of-epoch) | It was not, and the answers and copies are the same |

A verdict that a certificate has already signed cannot be changed in that certificate. Programs show it as in doubt.

The way to force such a cut with this release's witnesses is [closed](bugs/q1-liars-and-a-wiped-witness-force-a-cut.md).

## Open

For these a better result is known.

| Bug | Test |
|---|---|
| An honest sale of 0.4.0 falls with an order on other numbers | `TestKnownIssueAnOldSaleFallsWithAnUnrelatedOrder` |
| An order that binds keys for several holders falls with one | `TestKnownIssueAnOldOrderForSeveralHoldersFallsWithOne` |
| A late order of version 3 or 4 undoes a later one | `TestKnownIssueALateOrderOfOldRulesUndoesALaterOne` |
| A large set of version 6 loses a page with its address | `TestKnownIssueAnOldSetLosesAPageThatFallsInARecovery` |
| Two such pages at one address make an honest change irregular | `TestKnownIssueTwoOldPagesAtOneAddressMakeAnHonestChangeIrregular` |

No fix was built. Each way that we could see, short of a new format, fails:

- To change the old rules would change roots that stored seals and certificates sign. `verify --log` would then call honest recoveries false.
- A ruling can only void. It has no line that lets a change stand, or stand in part.
- The trustees can order the sale or the binding again, as today. That does not bring back what the bound keys signed.

What remains is a version of the rules whose recovery gives old entries a second meaning, from the first entry that it reaches. The replay, the bases and the independent model would all need it, and it would be released for ever.
