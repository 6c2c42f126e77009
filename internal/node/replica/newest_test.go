package replica

import (
	"bytes"
	"io"
	"net/http"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/incident/upkeep"
	"meridian.example/cadastre/trust"
)

// Exports and backups end at this checkpoint, and may start as soon as a change is saved.
func TestPublicLogShowsASavedChangeBeforeItsCheckpointIsStored(t *testing.T) {
	g := newRegistry(t, 1)
	g.hold(g.save(0, g.fresh()))
	r := g.at(0)
	r.persister.mu.Lock() // as on a slow disk
	defer r.persister.mu.Unlock()
	saved := g.save(0, g.fresh())
	for _, path := range []string{"/archive/checkpoint", "/log/checkpoint"} {
		_, note := g.getPublic(0, path)
		signed, err := checkpoint.Parse(note)
		check(t, err)
		if signed.Size <= uint64(saved.index) {
			t.Errorf("%s has %d entries, and entry %d is saved", path, signed.Size, saved.index)
		}
	}
}

func TestPublicLogDoesNotGoBackBeforeAnUpkeepsRecordIsStored(t *testing.T) {
	g := newRegistry(t, 3)
	g.hold(g.save(0, g.fresh()))
	slow := g.follower()
	r := g.at(slow)
	r.persister.mu.Lock() // as on a slow disk
	defer r.persister.mu.Unlock()
	record, err := upkeep.Run(t.Context(), g.upkeepJob(func(c *trust.Config) { c.Trustees[0].Key = testKey("next trustee").Public() }))
	check(t, err)
	g.eventually("the replica shows the new epoch", func() bool {
		v := r.View()
		return v != nil && v.Epoch == 2
	})
	_, note := g.getPublic(slow, "/log/checkpoint")
	signed, err := checkpoint.Parse(note)
	check(t, err)
	if signed.Size <= record.Head.Size {
		t.Errorf("the log has %d entries, and the epoch that readers see began at %d", signed.Size, record.Head.Size)
	}
	if status, file := g.getPublic(slow, "/archive/epochs/2"); !bytes.Equal(file, record.Marshal()) {
		t.Errorf("the record that checks it: %d, %.100q", status, file)
	}
	for _, none := range []string{"0", "3", "x"} {
		if status, _ := g.getPublic(slow, "/archive/epochs/"+none); status != http.StatusNotFound {
			t.Errorf("the record of epoch %s: %d", none, status)
		}
	}
}

func (g *registry) getPublic(i int, path string) (status int, body []byte) {
	g.t.Helper()
	reply, err := http.Get("http://" + g.public[i] + path)
	check(g.t, err)
	defer reply.Body.Close()
	body, err = io.ReadAll(reply.Body)
	check(g.t, err)
	return reply.StatusCode, body
}
