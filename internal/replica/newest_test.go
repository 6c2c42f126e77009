package replica

import (
	"io"
	"net/http"
	"testing"

	"meridian.example/cadastre/checkpoint"
)

// Exports and backups end at this checkpoint, and may start as soon as a change is saved.
func TestPublicLogShowsASavedChangeBeforeItsCheckpointIsStored(t *testing.T) {
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	r := g.at(0)
	r.persisting.Lock() // as on a slow disk
	defer r.persisting.Unlock()
	saved := g.save(0, g.fresh())
	for _, path := range []string{"/archive/checkpoint", "/log/checkpoint"} {
		reply, err := http.Get("http://" + g.public[0] + path)
		check(t, err)
		note, err := io.ReadAll(reply.Body)
		check(t, err)
		check(t, reply.Body.Close())
		signed, err := checkpoint.Parse(note)
		check(t, err)
		if signed.Size <= uint64(saved.index) {
			t.Errorf("%s has %d entries, and entry %d is saved", path, signed.Size, saved.index)
		}
	}
}
