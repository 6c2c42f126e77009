// Package history generates simulated histories of a registry, each with an
// intrusion, the copies and witnesses' disks that it leaves, and the verdicts
// that a recovery must reach. docs/drill.md describes them.
//
// A history is everyday traffic with a plot woven through it. The traffic is
// decided by a planner, which is cheap because it only picks what happens. The
// plot is a script, written with the verdict of every step beside it.
//
// Every seal holds the true root of the state, which takes the real rules and
// the real trie for every change. To do that on all cores, the log is cut into
// slices. A prepass runs the planner from start to end, and at each slice hands a
// copy of it to a sliceWriter. The planner remembers which writes still show, so the
// sliceWriter restores the state from it, then signs, applies and seals each change.
// Each slice must end on the root that the next began with, and the bytes do not
// depend on where the slices fall.
package history
