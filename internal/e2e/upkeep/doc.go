// Package upkeep tests routine changes of epoch and the age of checkpoints, on
// real processes, against a replica that lies.
package upkeep
