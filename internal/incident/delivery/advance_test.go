package delivery

import (
	"bufio"
	"bytes"
	"net"
	"testing"

	"meridian.example/cadastre/internal/store/statetest"
)

func FuzzAReplicasFrames(f *testing.F) {
	s, reached := statetest.New(20), []byte{frameReached, 0, 0, 0, 0}
	f.Add(append([]byte{frameBusy, 0, 0, 0, 0, frameRequest, 0, 0, 0, 8, 1, 0, 0, 0, 0, 0, 1, 0}, reached...))
	f.Add([]byte{frameRequest, 255, 255, 255, 255})
	f.Fuzz(func(t *testing.T, sent []byte) {
		conn, _ := net.Pipe()
		defer conn.Close()
		from, replies := frames{conn: conn, in: bufio.NewReader(bytes.NewReader(sent))}, make(chan chan []byte, len(sent))
		if from.answerRequests(t.Context(), s, replies) == nil && !bytes.Contains(sent, reached[:2]) {
			t.Error("the sender takes the state for stored, which no frame says")
		}
		close(replies)
		for next := range replies {
			<-next
		}
	})
}
