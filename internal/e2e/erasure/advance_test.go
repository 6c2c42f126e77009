package erasure

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
)

func TestMain(m *testing.M) { site.Main(m) }

// within waits for something that the promises allow a minute for.
func within(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("a minute passes, and not: %s", what)
		}
	}
}

func TestWritesResumeAfterAnErasureInAdvanceAndAnOutage(t *testing.T) {
	s := site.FoundSmall(t)
	c := s.Client()
	holder, key := s.Enrol(c, "ALPHA")
	details := entry.NewDocument([]byte(site.PersonalData))
	erase := &entry.Erase{Holder: holder, Index: site.Must(c.Refresh(t.Context())).Tree.Size + 2, Document: details.Hash()}
	if _, err := c.Do(t.Context(), erase, site.Keys{key}); err == nil || !strings.Contains(err.Error(), "brought no document") {
		t.Fatalf("the erasure of a future entry's document gives %v", err)
	}

	// Release 0.4.0 took it, and so may an intruder.
	s.StopReplicas()
	s.Forge(s.Disk, true, func(in *intruder.Intruder) {
		erase.Index = in.Size() + 2 // after the erasure and its seal
		site.Must(in.Log(erase, site.Keys{key}))
	})
	s.StartReplicas()
	change := site.Must(c.Draft(t.Context(), &entry.SetDetails{Holder: holder, Key: key.Public(), Details: details.Hash()}, details))
	change.Sign(key)
	// A leader admits nothing until it has had a quorum.
	within(t, "the leader takes changes", func() bool {
		status, err := s.Replicas[0].Status(t.Context())
		return err == nil && status.Role == "leader" && status.Problem == ""
	})

	// The details' round is committed, and no mirror has it, when the replicas are killed.
	obstacle := func(mirror *cluster.Node) string {
		return filepath.Join(archive.DocumentDir(mirror.Dir), document.PackName(0))
	}
	for _, mirror := range s.Mirrors {
		s.Check(os.Mkdir(obstacle(mirror), 0o700))
	}
	ctx, cancel := context.WithCancel(t.Context())
	var sending sync.WaitGroup
	defer sending.Wait()
	defer cancel()
	sending.Go(func() { _, _ = c.Submit(ctx, change) }) // Its outcome is unknown.
	held := func() error {
		_, err := document.NewDir(archive.DocumentDir(s.Disk)).Get(document.Key{Index: erase.Index, Hash: erase.Document})
		return err
	}
	within(t, "the details are at the index that the erasure names", func() bool {
		status, err := s.Replicas[0].Status(t.Context())
		return err == nil && uint64(status.LogSize) > erase.Index && held() == nil
	})
	s.Check(errors.Join(s.Kill(s.Replicas...), s.Kill(s.Mirrors...)))
	cancel()
	s.Check(os.Remove(s.Replicas[0].Log))
	s.Check(s.Start(t.Context(), s.Replicas...))
	within(t, "the replica has checked its archive", func() bool {
		return strings.Contains(string(site.Must(os.ReadFile(s.Replicas[0].Log))), "the archive is complete")
	})
	for _, mirror := range s.Mirrors {
		s.Check(os.Remove(obstacle(mirror)))
	}
	s.Check(s.Start(t.Context(), s.Mirrors...))

	other := s.Client()
	within(t, "a new change is saved", func() bool {
		_, err := other.Do(t.Context(), &entry.SetFields{Holder: holder, Fields: entry.Fields{}.With("descr", "Alpha")}, site.Keys{key})
		return err == nil
	})
	within(t, "the details are erased", func() bool { return errors.Is(held(), document.ErrNotHeld) })
}
