// Package formats holds only tests. They open files of every kind that a release
// wrote, so that a later one cannot stop reading them by accident.
//
// Never write a data set again to make a test pass. When a format gains a
// version, keep the old set and add one:
//
//	go test ./internal/e2e/formats -run TestWrite -write NAME
//
// The positions of watches are apart, in testdata/watch, since a log must go on past them.
//
// Each archive in testdata/outdated has every node and key of a small registry that needs an upkeep. The release in
// its name ran it, with a founding record that names no URL. In an "unmirrored" or "unwitnessed" one, the mirror or
// two of three witnesses were frozen, late-change was submitted, and all were killed with that round open.
//
// The keys in a set were made for it and guard nothing.
package formats
