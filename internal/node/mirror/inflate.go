package mirror

import (
	"bytes"
	"compress/gzip"
	"errors"
	"io"
	"net/http"

	"meridian.example/cadastre/internal/node/witness"
	"meridian.example/cadastre/internal/node/witness/gate"
)

const (
	// maxInflating bounds the compressed uploads being unpacked, each of which can
	// take 16 MiB for a few bytes sent.
	maxInflating = 4
	// maxCompressed holds the largest entry package. The sender of a longer upload is told where to go on.
	maxCompressed = 17 << 20
)

// inflate calls use with r's body, unpacked, once one of the turns is free.
func inflate(r *http.Request, turns *witness.Turns, use func(io.Reader) error) error {
	compressed, err := io.ReadAll(io.LimitReader(r.Body, maxCompressed))
	if errors.Is(err, witness.ErrCrowdedOut) { // After any other failure, use makes what it can of a part.
		return err
	}
	// The turn is taken only now, so that no sender decides how long it lasts.
	done, err := turns.Take(r)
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
