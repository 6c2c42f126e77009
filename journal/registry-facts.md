# The registry's facts

**Problem.** On 0.7.0 a member's edit key changed its row in the registry's statistics to another country, year and status, and gave itself a bank's name.
A transfer drops the holding's own record, so a new allocation was exported as `ZZ` and `00000000`. The fix had to do without a new version of the rules. The options below were weighed, and only the chosen ones built.

## Who may write them

Admission asks for the registrar's key, as for a handle. It compares the record before and after, so a deletion or a replacement counts, and writing the same value again does not.
An assignment that fills its holding is the more specific object, so it could have shown `LEGACY` in the holding's place. Such statuses need approval there too.

An unapproved handle is also *irregular*, and these are not. Leaders of 0.7.0 log such changes honestly under the same version of the rules, also in the middle of an upgrade, and nothing in the log says which release led.
A new kind would raise alarms over honest logs, and `--irregular void` would take members' edits. It can come with the next version of the rules.

## Where a new allocation gets them

| Option | Against it |
|---|---|
| The transfer writes the record | New rules |
| A second change follows the transfer | Two changes to sign and settle, which a crash or an older signer parts. The buyer's transfer key may lack the edit role. Earlier allocations stay bare. |
| The witnesses date the entry | They thin their checkpoints, an export from a directory has none, and an RDAP answer could not prove it |
| **Read the transfer's stamp, and the holder's country** | The day is that of the draft, by the drafter's clock |

The clients' `seq` has always counted microseconds, the holding keeps it, and the registrar signs it, so `change show` now prints it as a day. It also dates the allocations that earlier releases saved.
A value before 2020 is taken for a counter. An order's holding has another stamp, so the export reads the order itself.

The holder's `country` then decides rows, so it became a fact too, but only once the holder has received numbers. Until then it decides nothing, and an imported member can fill in its own.
