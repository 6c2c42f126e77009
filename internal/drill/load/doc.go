// Package load measures how a running registry serves.
//
// The load is open: every request has a planned time, fixed by the rate alone,
// and its latency counts from then. A registry that falls behind therefore
// shows in the percentiles, where a closed loop would only have asked less.
//
// Requests go through the public client, which verifies every proof and
// receipt. A proof shows that an answer follows from a state root, but not that
// the state is right. So a run first reads the whole registry into a catalog,
// and compares each answer with that and with the updates saved since.
//
// # Results
//
// The client verifies every proof, checkpoint and receipt. An answer is wrong if it differs from the registry as
// read at the start, with the edits that its checkpoint includes, or if it is from before an update that was
// already acknowledged.
//
// The command fails if an answer is wrong, or if no lookup is answered. Refusals are only reported.
//
//   - `lookups_per_s`, `updates_per_s`: Answered, and saved, over the time that sending took.
//   - `lookup_p50_ms`, `update_p50_ms`; also `p99`, `p999`, `max`: Time to the outcome, rounded up by less than
//     1%.
//   - `lookups_failed`, `updates_saved`, `updates_refused`, `updates_unknown`: Counts. `causes` says why.
//   - `updates_unsent`: Those that found every writer busy for the whole timeout. The registry was then offered
//     less than the rate, so add processes or `--bulk-updates`.
//   - `saved_p99_ms`, `refusal_p50_ms`, `refusal_p99_ms`: The two kinds of outcome apart, for runs past capacity.
//   - `lookup_max_ms_by_second`: The slowest lookup planned in each second, to see when a stall was. Likewise
//     `update_max_ms_by_second`, `lookups_failed_by_second` and `updates_unsaved_by_second`.
//   - `bytes_per_answer`: The mean size of a proof, which holds the answer.
//   - `wrong_answers`: A count. `wrong` has the text of each, up to 100,000, with the replica, the checkpoint and
//     the time.
//   - `cores`, `replicas`: Processor use by role, the load's own too, and each replica's memory. On Linux, for
//     processes on this machine.
package load
