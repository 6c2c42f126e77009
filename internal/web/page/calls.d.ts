import type { ReadingCalls } from "./reading.js";
import type { JobCalls } from "./jobs.js";

export type Calls = ReadingCalls & JobCalls;

/**
 * input:       what was typed or dropped is wrong.
 * false:       a file claims to be a proof, and is none.
 * refused:     the registry will not take the change, and nothing was saved.
 * alarm:       the registry has forked. `warnings` has the evidence.
 * fenced:      the trustees have stopped writes.
 * unknown:     a change may or may not have been saved.
 * unreachable: no node gave a proven answer.
 * cancelled:   the caller's signal ended the call.
 * failed:      anything else, such as a browser without storage.
 */
export type ErrorKind = "input" | "false" | "refused" | "alarm" | "fenced" | "unknown" | "unreachable" | "cancelled" | "failed";

export interface Progress {
  says: string;
  /** From 0 to 1, if it is known. */
  fraction?: number;
}

export interface CallOptions {
  signal?: AbortSignal;
  onProgress?: (progress: Progress) => void;
}
