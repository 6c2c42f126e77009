// Package reconcile works out the changes that make a registry's custodial holders,
// and its pool, agree with a later dump of the database that it was founded from.
//
// Each change is tried on a copy of the state by the leader's own rules, so a dry run
// is exact. Whatever an interrupted run left undone is still a difference. Its last request
// may yet arrive, so the client's memory has a note of it. A later run never sends that again,
// and exits 3 while the rules would admit a noted change that its own dump does not call for.
//
// # What a difference becomes
//
//   - A new id: A custodial holder is enrolled, and is exported under that id. Its handle is its organisation's
//     key, or else the id. If that cannot be a handle, as a number cannot, the handle starts with `ID-`.
//   - Another id for the same holder: The holder takes it as its handle, or else its rows' `delegated-tail` has
//     it. A custodial holder that had the id as its handle gets one that starts with `ID-HOLDER-`. A member keeps
//     its handle and its id.
//   - Numbers with another holder, or none: A transfer, after the pool has been given any that are new
//   - A row that is split or merged: The holding's own records are replaced, and the holdings keep their edges.
//     Under one object that spans rows, further lines of its `delegated-tail` give their first numbers, up to 8
//     KiB.
//   - Other fields, objects or routes: Records and holders are written or deleted. A new value that breaks its
//     standard becomes a remark.
//   - An AS set with a short name, such as `AS-EXAMPLE`: The registrar's key gives it that name, also after a
//     transfer, unless another set has it.
//   - An object that is left out, as under `--accept-loss routing`: The registry keeps the route, domain, set or
//     assignment that it has, and that counts as refused.
//   - An imported AS set with another `org` or `mnt-by`: It stays at its AS number while that keeps its holder.
//     Another `owner-as` is refused, and so is a second set of its full name.
//   - Numbers that it no longer has: They go to a holder for the other registry `unknown`.
//   - A holder that it no longer has: None: the holder stays, with no numbers.
//   - A difference for a holder that has its own key: None. It is an alarm. What a member has written, and the
//     dump merely lacks, is not, and nor is a row or set as the registry exports it.
//
// # Who is who
//
// Whoever claims a holder gets its numbers, and can read its documents. A delegated file promises an id only
// within that file, so `reconcile` does not guess. A holder is its organisation's key. With no key, it is its id,
// for as long as it keeps a row with that row's date. Anything else stops the run with a question:
//
// Each item is: kind | in the dump | usual answer.
//
//   - `new-id` | A holder's rows have another id, and their old dates. | `same` if only the id has changed, or
//     else `sold`
//   - `kept-date` | Some of a holder's rows are another's, with their old dates. | `sold`
//   - `reused-id` | An id has none of the rows that it had. | `same` if its holder is back, or else `new`
//   - `new-key` | An id keeps rows, but not its organisation. | `same` if only the key has changed, or else `sold`
//   - `moved-key` | An organisation's key and an id point to different holders. | `same` if the key is right, or
//     else `new`
//
// An answer serves one pair of holders, and only while the dump gives the same id, key and rows. So a daily job
// can always pass the same file, and a later question is always asked. The registry follows each new id, so a
// producer that draws all ids afresh costs changes for every holder in every run, and without organisations the
// questions too. Give it stable ids if you can. No dump changes a member, so a member's id or rows under another
// holder mostly raise an alarm instead.
//
// # Changes that go together
//
// A sale or a deletion ends records that only later changes write again. So such a change, and all others on
// overlapping numbers, are saved together or wait together. A newcomer is enrolled with the first numbers that it
// gets. The run prints each change that is `REFUSED`, and each that `waits` for one. Read those: a withdrawn route
// stays in the feeds while it waits. Correct the old database, end the hold, or make that one change by hand.
//
// A leader takes 2,000 changes or 11 MiB at once, and fewer if they cover half a million records. A larger group
// is refused. With `--accept-loss gaps` it goes in parts, and a hold or crash between those leaves records missing
// until the next run.
//
// # Dumps that are partial or old
//
// A run stops at a large loss, unless given `--accept-loss large`. It counts four kinds apart: custodial holdings
// that lose numbers, the pool's holdings that leave the registry, records of one RPSL class that are deleted or
// lose a field, and holders that lose a field. A loss is large if it takes over 5% of its kind and more than 10,
// or over half and more than 1.
//
// An old file needs `--accept-loss newer-rows`. A delegated file is old if the period in its header ends before
// that of its registry's last file, or before a row that it would undo. An RPSL file is as new as its newest
// `last-modified` or `changed`. If that is after every date that the registry has followed, the file passes.
// Otherwise it must be the last file's date, with no more objects from before that date, since a deletion leaves
// no date. So a run also stops if a file's newest object was deleted. Files that share a class are also judged
// one by one, against the last files of their source. If those were not as many, the run stops, since one may be
// left over from an earlier download. An old file can pass if its extra objects have no date. A manifest is refused.
//
// The founding, and each run that changes something, keep those dates in the custodial holder
// `OTHER-REGISTRY-OLD-DATABASE`, which has no numbers, is in no export, and cannot be claimed. No dump may use
// that name. A registry from an earlier release may lack it, until a run with the registrar's key changes
// something. If a registry has kept no dates of RPSL files, and has routes, domains, sets or dated objects, a dated
// dump that changes something stops: check the files, and run once with the registrar's key and that flag.
//
// An RPSL dump that was cut between two objects is well formed. So an object that is missing stops the run, unless
// a transfer ends or cuts it, or every RPSL file ends with the line `% end of dump` or `# EOF`. Have the job add
// it, as in `dump && echo '% end of dump'`, or check the files and give `--accept-loss missing-objects`. With no
// RPSL file, only an object that is still as imported counts as missing.
//
// # Flags that are forgotten
//
// That holder also keeps the fields that `--omit` has named, and the sources whose routes, domains and sets have
// counted. A run that would write such a field needs `--publish`. One that would leave out such a source needs
// `--accept-loss former-source`. If no source is kept, that goes for any source with an object that the run would
// withdraw.
//
// A new field in objects that the registry has needs `--publish` or `--omit`, since the founding may have left it
// out. It is not new if an object that is still as imported has it, or as many have it as would gain it. In new
// objects, a field is new if no custodial or imported one has it, unless the registry has only rows.
package reconcile
