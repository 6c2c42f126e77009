package archive

import (
	"io"
	"net/http"
	"slices"
	"time"
)

// A reader of a stream must take each streamPiece within streamPatience. A server's
// own limit is for a whole reply, and a segment's documents have no bound.
const (
	streamPiece    = 256 << 10
	streamPatience = 30 * time.Second
)

// stream starts a reply of any length. It sends the header at once, since a replica's
// server holds a reply in memory until it is first flushed.
func stream(w http.ResponseWriter) io.Writer {
	binaryReply(w)
	s := streamWriter{w, http.NewResponseController(w)}
	s.extend()
	_ = s.control.Flush() // A write says if the client has gone.
	return s
}

type streamWriter struct {
	w       io.Writer
	control *http.ResponseController
}

func (s streamWriter) Write(b []byte) (written int, err error) {
	for piece := range slices.Chunk(b, streamPiece) {
		s.extend()
		n, err := s.w.Write(piece)
		written += n
		if err != nil {
			return written, err
		}
	}
	return written, nil
}

func (s streamWriter) extend() {
	_ = s.control.SetWriteDeadline(time.Now().Add(streamPatience)) // If it fails, the reader asks for the rest.
}
