package archive

import (
	"net/http"
	"path/filepath"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
)

// A mirror may be shown its witnesses' cosignatures and never its fellow mirrors'.
// That note is then the only proof of how much of its log a ruling must keep.
const (
	witnessedName = "witnessed"
	// WitnessedPath is where a mirror serves the note.
	WitnessedPath = "/archive/witnessed"
)

// PutWitnessed durably stores a checkpoint that a quorum of witnesses cosigned,
// after the entries that it covers.
func (a *Archive) PutWitnessed(note []byte) error {
	a.Log.Sync()
	return durable.WriteFile(filepath.Join(a.Dir, witnessedName), note, 0o644)
}

// ReadWitnessed returns what PutWitnessed stored, or nil.
func ReadWitnessed(dir string) []byte {
	b, _ := readFile(filepath.Join(dir, witnessedName), checkpoint.MaxNoteBytes)
	return b
}

// ServeWitnessed answers a request for WitnessedPath.
func (a *Archive) ServeWitnessed(w http.ResponseWriter, _ *http.Request) {
	note := ReadWitnessed(a.Dir)
	if note == nil {
		http.Error(w, "no checkpoint without its mirrors' cosignatures is held here", http.StatusNotFound)
		return
	}
	binaryReply(w)
	_, _ = w.Write(note) // The client has gone.
}
