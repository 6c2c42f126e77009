package incidents

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/sig"
)

func TestAnOrderErasesADocumentWhoseEntryWasGivenUp(t *testing.T) {
	s := breakIn(t)
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		s.Check(in.Raw(slices.Repeat([][]byte{[]byte("junk")}, segment.ChunkSize)...))
	})
	// Every mirror loses its log, and the replica one tile. Two documents of that tile survive.
	hole := merkle.Subtree{Level: segment.TileLevel, N: 200}
	var docs []document.Document
	for i := range uint64(2) {
		data := entry.NewDocument([]byte(site.PersonalData))
		docs = append(docs, document.Document{Key: document.Key{Index: hole.First() + i, Hash: data.Hash()}, Data: data})
	}
	ordered, other := docs[0].Key, docs[1].Key
	s.Check(s.Stop(s.Mirrors...))
	for _, m := range s.Mirrors {
		s.Check(os.RemoveAll(m.Dir))
	}
	s.Check(s.Start(s.Context(), s.Mirrors...))
	s.Check(s.Wait(s.Context(), s.Mirrors...))
	log := must(logstore.OpenCopy(archive.LogDir(s.Disk)))
	entries := must(log.Read(0, segment.ChunkSize, new(segment.Buffer)))
	hole.Hash = must(log.Hash(hole.Level, hole.N))
	clear(entries[hole.First():hole.End()])
	w := must(segment.NewWriter(archive.LogDir(s.Disk), 0))
	must(w.Add(0, entries, merkle.Holes{hole}))
	s.Check(w.Commit())
	s.Check(s.Wait(s.Context(), s.Mirrors...))
	s.Refused(findings.MissingEntries, nil, "--source", s.Disk)
	s.Recover(0, "--source", s.Disk, "--ruling", s.GiveUp())
	s.Check(s.Stop(s.Mirrors...))
	for _, m := range s.Mirrors {
		s.Check(must(document.Open(archive.DocumentDir(m.Dir))).Put(docs...))
	}
	s.Check(s.Start(s.Context(), s.Mirrors...))
	s.Serve()

	if _, err := s.Client().Do(s.Context(), &entry.Erase{Holder: entry.Pool, Index: other.Index, Document: other.Hash},
		site.Keys{must(sig.ReadKeyFile(s.NewPoolKey))}); err == nil || !strings.Contains(err.Error(), "given up") {
		t.Errorf("the registrar's own erasure gives %v", err)
	}
	args := words("document", "erase", "pool", fmt.Sprint(ordered.Index), ordered.Hash.String(), "--trust", s.Trust)
	for _, key := range s.Keys.Trustees[:3] {
		args = append(args, "--key", key)
	}
	s.JSON(0, args...)
	s.JSON(0, "pool", "add", "198.51.100.0/24", "--trust", s.Trust, "--key", s.NewPoolKey) // shows the mirrors that the order is saved
	get := func(dir string, k document.Key) error {
		_, err := document.NewDir(archive.DocumentDir(dir)).Get(k)
		return err
	}
	for _, m := range s.Mirrors {
		for deadline := time.Now().Add(time.Minute); !errors.Is(get(m.Dir, ordered), document.ErrNotHeld); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%s keeps the document", m.Name)
			}
		}
		s.Check(get(m.Dir, other))
	}
}
