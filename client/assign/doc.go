// Package assign keeps a holder's assignments in step with a CSV file.
//
// [Parse] reads the file, [Compare] compares it with proven answers, and
// [Plan.Apply] signs and submits the difference. A dry run is the first two.
//
// # What record sync does
//
// The file is UTF-8, or UTF-16 with a byte-order mark, with commas, semicolons or tabs. Every column but `range`
// becomes a public field. Fields with no column are left alone, and so are assignments that the file lacks, unless
// you add `--prune`.
//
// By nothing is sent if the file has:
//
//   - A column that is not a known public field: Name it in `--omit` or `--publish`.
//   - An empty cell where the registry has a value: Choose `--empty-cells keep` or `remove`.
//   - A bare address, where another column may be its length, or `--prune` would delete an assignment that starts
//     there: Write the range whole, or `/32`.
//   - A malformed row, an unusable value, a range that you do not hold or that partly overlaps another, or a fact
//     that needs the registrar: Correct the row.
//
// After that each change is saved or refused by itself. A record is deleted only once any row that overlaps it is
// saved. Running the command again sends only what still differs. A row is refused as a conflict if another key
// wrote its record meanwhile: run the command again.
//
// Two kinds of row are refused, with the `record` commands that make them by hand (`commands` under `--json`).
// What they were to replace stays.
//
//   - The row partly overlaps a record that `--prune` would delete. That must go first, which leaves its numbers
//     with no record for a moment.
//   - The row's record has lost a part. A row may instead list what is left of a record, or one part of it.
//
// Runs from one memory go one at a time. An earlier command's change of unknown outcome may still arrive, so a run
// deals with those first:
//
//   - Only what this file states, and this run could write: Sends it again, keeps its receipt in `--receipts DIR`,
//     and then corrects it if need be. It exits 3 while the change can still be saved later, as after a hold.
//   - Only what this file leaves alone, and it is neither a sync's deletion nor a sync's change to a listed
//     record: Leaves it to its own command.
//   - Anything else that this run could not put right: a record or an empty cell's field that it keeps, a field
//     with no column, or a value that needs `--publish` or the registrar: Sends nothing, and exits 3. Run the
//     earlier command again if that is still wanted.
//
// `--afresh` forgets such changes unsent, though one may still arrive. `--dry-run` lists them, and exits 3.
package assign
