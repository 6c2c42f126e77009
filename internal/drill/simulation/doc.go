// Package simulation tests the round and the rule for a head against seeded schedules. It is
// all tests.
//
// An adversary has the log key, every replica, and as many witnesses and mirrors as the promises
// allow: each of those lies, or goes back to an old or empty disk. The others are slow, starved,
// restarted or down. A schedule is two to four epochs, of either kind, with an upkeep or a recovery between
// them, and the adversary goes on using the epochs that are closed. An epoch of the old kind is played as earlier
// releases ran it, since an upkeep or a recovery must still find the head in what those left.
//
// Every witness and mirror is the product's gate, every signature is real, and every record is checked as a trustee
// and a client would. The other decisions are the product's too: see rules. Small models stand in for the
// stores, for a mirror's log, and for the replay.
//
// The checks compare entries and count signers, so they share nothing with what they judge.
//
//	go test ./internal/drill/simulation -run Schedules -schedules 200000 -timeout 0
//	go test ./internal/drill/simulation -run Schedules -first 1234 -schedules 1 -v
package simulation
