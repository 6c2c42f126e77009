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
// The keys in a set were made for it and guard nothing.
package formats
