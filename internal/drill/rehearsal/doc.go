// Package rehearsal recovers a generated history with the real programs, times
// it, and compares the outcome with what was planted.
//
// Witnesses and mirrors run as processes, on fresh copies of the generated
// disks, so a history can be recovered any number of times. The clock runs from
// the start of `cadastre recover` until five new replicas have given a client a
// verified lookup and saved an update. Everything else is checked afterwards.
//
// # The results of bench recover
//
//   - `changes`, `seconds`, `wrong_verdicts`: The last counts every difference (journal/generator.md) from what
//     was planted, and `wrong` describes the first 20.
//   - `writes_stopped_s`: Seconds from the fence to the first update.
//   - `phases`: Seconds until the seed is ready, then to the first lookup, then to the first update.
//   - `documents_final_s`, `documents_read_s`: Seconds until `cadastre recover` exits, with its report on
//     documents final; and, with `--document-size`, to read one copy of them.
//   - `rulings`: `tried_s`, `voided` and `withdrawn_s`, of `--try-ruling`.
//   - `until_whole`: Seconds until nodes hold every entry and document: `all_replicas_s`, `new_replica_s` and
//     `wiped_mirror_s`. `lookup_p99_filling_ms` and `lookup_p99_whole_ms` are of the new replica.
//   - `cold`: No audit came first, and the cache was emptied.
//   - `peak_memory_bytes`, `cpu_s`, `disk_read_bytes`: Of the `cadastre recover` process alone.
//   - `log_bytes_per_change`, `disk_bytes_per_change`: One copy's log with its seals, hashes and hints; the same
//     with its documents.
//   - `ed25519_verify_per_s`, `ratio_to_ed25519_verify`: The rate of `crypto/ed25519.Verify` on all cores, and
//     `changes_per_s` over that.
//   - `most_probes`: The most that bisecting one copy took.
//
// # The results of bench incident
//
// `--json` gives `seconds`, `writes_stopped_s` and `wrong_verdicts` as above, and these:
//
//   - `log_bytes`, `new_bytes`: One mirror's stored log, with hashes and hints. With `--prepared`, an estimate of
//     the part after the earlier audit.
//   - `floor_s`, `floor_is`: The least time in which the links could carry what the operator and the trustees
//     need, and how that is counted.
//   - `parties`: Each has `name`, `pulled_bytes`, `pulled_after_fence_bytes`, `sent_bytes`, `cpu_s`,
//     `peak_memory_bytes` and `peak_disk_bytes`. The bytes are all that its link carried, also after the clock.
//     The peaks count what came before it too.
//   - `steps`, `afterwards`: Each step's `name`, `seconds`, and `pulled_bytes` by party.
//   - `timesheet`: For each phase and party: when it finished, its processor time, bytes and disk, and how its
//     seconds divide into `computing_s`, `transferring_s`, `on_disk_s` and `waiting_s`, by whom it waited for.
//   - `sitting_s`, `sitter`: With `--board`: the timed sitting, and that trustee as in `parties`.
//   - `base`, `checks_started_at`: With `--board`: the newest base that the ruling does not reach, and where each
//     check did start.
//   - `updates`: With `--board`: `saved`, `failed`, `p50_ms`, `p99_ms` and `max_ms`, until the fence.
//
// The timesheet reads each party ten times a second. A moment goes first to whichever of its link and cores is
// nearer its limit, and one busy core counts as computing. An idle party that has not finished its step waits for
// `replies`: round trips, servers and timers.
package rehearsal
