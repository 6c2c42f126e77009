// Package simulation tests the rules of evidence against seeded schedules. It is
// all tests.
//
// An adversary has the log key, every replica, 9 of 40 witnesses and 1 of 3 mirrors.
// The honest ones are slow, starved, restarted or down. A schedule is rounds, upkeeps,
// fences, give-ups and up to three recoveries, and each decision in it is made by the
// product's own function: see rules. Signatures are taken as unforgeable, and are made only
// for a note that a record shows. A small model stands in for the replay.
//
// The checks compare entries, never hashes, so they share nothing with what they judge.
//
//	go test ./internal/drill/simulation -run Schedules -schedules 2000000 -timeout 0
//	go test ./internal/drill/simulation -run Schedules -first 1234 -schedules 1 -v
package simulation
