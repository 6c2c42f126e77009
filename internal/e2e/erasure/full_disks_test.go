package erasure

import (
	"bytes"
	"crypto/rand"
	"io/fs"
	"os"
	"path/filepath"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
)

// Just after an erasure, two of three replicas have less free room than their Raft logs take.
func TestAFullMajorityKeepsNoErasedData(t *testing.T) {
	testenv.Slow(t)
	s := site.FoundWith(t, cluster.Options{Replicas: 3, Witnesses: 4, Quorum: 3})
	full := s.Replicas[1:]
	s.StopReplicas()
	for _, n := range full {
		aside := n.Dir + ".aside"
		s.Check(os.Rename(n.Dir, aside))
		s.Check(os.Mkdir(n.Dir, 0o700))
		testenv.MountSmallDisk(t, n.Dir, "16m")
		s.Check(os.CopyFS(n.Dir, os.DirFS(aside)))
	}
	s.StartReplicas()

	c := s.Client()
	holder, key, doc := s.Person(c)
	s.Allocate(c, holder, key, "10.128.0.0/24")
	large := make([]byte, 400_000)
	rand.Read(large)
	evidence := entry.NewDocument(large)
	site.Must(c.Do(t.Context(), &entry.AddEvidence{Holder: holder, Range: site.Block("10.128.0.0/24"), Document: evidence.Hash()}, site.Keys{key}, evidence))
	site.Must(c.Do(t.Context(), &entry.Erase{Holder: holder, Index: doc.Index, Document: doc.Hash}, site.Keys{key}))
	s.Check(s.Stop(full...))
	for _, n := range full {
		s.Check(os.WriteFile(filepath.Join(n.Dir, "filler"), make([]byte, site.Must(durable.Free(n.Dir))-250_000), 0o600))
	}
	s.Check(s.Start(t.Context(), full...))

	for deadline := time.Now().Add(65 * time.Second); ; time.Sleep(time.Second) {
		left := filesWithPersonalData(s.Replicas)
		if len(left) == 0 {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("these files keep the erased data: %v", left)
		}
	}
}

func filesWithPersonalData(nodes []*cluster.Node) (paths []string) {
	for _, n := range nodes {
		// The nodes run meanwhile, so files come and go.
		_ = filepath.WalkDir(n.Dir, func(path string, _ fs.DirEntry, _ error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte(site.PersonalData)) {
				paths = append(paths, path)
			}
			return nil
		})
	}
	return paths
}
