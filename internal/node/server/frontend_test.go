package server_test

import (
	"testing"

	"meridian.example/cadastre/internal/node/server"
)

func TestALargeReplysBufferIsNotHandedOn(t *testing.T) {
	for range 20 { // A pool may drop anything.
		large := server.NewReply()
		large.Bytes = make([]byte, 1<<20)
		_ = large.Close()
		if next := server.NewReply(); cap(next.Bytes) >= 1<<20 {
			t.Fatalf("an empty reply holds %d bytes, for which nobody is charged", cap(next.Bytes))
		}
	}
}
