//go:build linux && (amd64 || arm64)

package server

import (
	"testing"
	"time"
)

func TestRequestsAgeCountsFromBeforeItWasRead(t *testing.T) {
	const unread = 100 * time.Millisecond
	ours, theirs := socketPair(t)
	if _, err := theirs.Write([]byte("ab")); err != nil {
		t.Fatal(err)
	}
	for _, pause := range []time.Duration{unread, 0} {
		if _, err := ours.Read(make([]byte, 1)); err != nil {
			t.Fatal(err)
		}
		time.Sleep(pause)
	}
	if age := sinceLastByte(ours); age < unread/2 {
		t.Errorf("the last byte came %v ago", age)
	}
}
