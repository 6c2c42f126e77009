package mirror

import (
	"bytes"
	"compress/gzip"
	"io"
	"net/http"

	"meridian.example/cadastre/internal/witness"
	"meridian.example/cadastre/internal/witness/gate"
)

const (
	// maxInflating bounds the compressed uploads being unpacked, each of which can
	// take 16 MiB for a few bytes sent.
	maxInflating = 4
	// maxCompressed holds the largest entry package. The sender of a longer upload is told where to go on.
	maxCompressed = 17 << 20
)

// An inflater unpacks gzipped uploads in bounded memory.
type inflater struct {
	arriving *witness.Uploads
	turns    chan struct{}
}

func newInflater() *inflater {
	return &inflater{witness.NewUploads(maxInflating * maxCompressed), make(chan struct{}, maxInflating)}
}

// inflate calls use with r's body, unpacked.
func (z *inflater) inflate(w http.ResponseWriter, r *http.Request, use func(io.Reader) error) error {
	compressed, release, err := z.arriving.ReadUpTo(w, r, maxCompressed)
	if err != nil {
		return err
	}
	defer release()
	// The turn is taken only now, so that no sender decides how long it lasts.
	done, err := witness.TakeTurn(r, z.turns)
	if err != nil {
		return err
	}
	defer done()
	body, err := gzip.NewReader(bytes.NewReader(compressed))
	if err != nil {
		return gate.Refuse(http.StatusBadRequest, "%v", err)
	}
	return use(body)
}
