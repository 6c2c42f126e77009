package faults_test

import (
	"runtime"
	"syscall"
	"testing"
)

// A drill holds both ends of each link and of each call that is under way, and all drills share this process.
const descriptorsPerDrill, coresPerDrill = 2048, 5

// room has a place for each drill that can run without taking the others' descriptors or processors.
var room = make(chan struct{}, drillsAtOnce())

func drillsAtOnce() int {
	most := max(2, runtime.GOMAXPROCS(0)/coresPerDrill)
	var files syscall.Rlimit
	if syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files) != nil {
		return most
	}
	return int(max(1, min(uint64(most), files.Cur/descriptorsPerDrill)))
}

// besideOthers is t.Parallel, for as many drills as there is room for.
func besideOthers(t *testing.T) {
	t.Parallel()
	room <- struct{}{}
	t.Cleanup(func() { <-room })
}
