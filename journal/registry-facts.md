# The registry's facts

**Problem.** On 0.7.0 a member's edit key changed its row in the registry's statistics to another country, year and status, and gave itself a bank's name.
A transfer drops the holding's own record, so a new allocation was exported as `ZZ` and `00000000`. The fix had to do without a new version of the rules. The options below were weighed, and only the chosen ones built.

## Who may write them

Admission asks for the registrar's key, as for a handle. It compares the record before and after, so a deletion or a replacement counts, and writing the same value again does not.
An assignment that fills its holding is the more specific object, so it could have shown `LEGACY` in the holding's place. Such statuses need approval there too.

An unapproved handle is also *irregular*, and these are not. Leaders of 0.7.0 log such changes honestly under the same version of the rules, also in the middle of an upgrade, and nothing in the log says which release led.
A new kind would raise alarms over honest logs, and `--irregular void` would take members' edits. It can come with the next version of the rules.

An epoch whose record is of version 2 has no such leader, so the kind could hold there. It was weighed, and not built: the rules and the workers are not told a record's version, a
shard of records reads neither the pool's contacts nor the holding's record, and ordinary edits are spared the test for irregularity, which every edit would then need. It is a known issue.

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

## What a second look found

A model that had not written the fix tried the programs, and a holder's key alone still changed what readers take for the registry's word.

| Route | Now |
|---|---|
| An assignment that fills its holding, with `delegated-` fields, or with the holding's own status and another country and date | Needs approval. The first fix looked only at the status, and let that pass if the holding had it. |
| An assignment of an AS number, which takes the place of its `aut-num` | Its country and date need approval, unless they are the holding's |
| The buyer sets its country between the registrar's signature and the submission (read) | The transfer is refused as a conflict. Approving every change of a country was simpler, but refuses an imported member that fills in its own. |
| An edit of half of a holding made two rows, and one record over two holdings gave both the first one's date | The export cuts and joins rows by how the numbers were given |
| Writing an imported column again, with the same value, made the export drop it (read, for the registry and the tail) | The country is read however it was written. The registry and the tail need approval. |

The refusal also made `record sync --prune` delete an assignment and then fail to create its successor, after a dry run that passed. So the leader, `change show` and a sync now ask one function.
