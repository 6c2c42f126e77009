package recovery_test

import (
	"fmt"
	"log/slog"
	"net/http/httptest"
	"sync"
	"testing"

	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// newMirror starts an empty mirror that no record lists yet, and returns it with its directory.
func (s *scene) newMirror(name string) (trust.Cosigner, string) {
	dir := s.TempDir()
	m := must(mirror.Open(mirror.Config{Dir: dir, Key: s.Key(name), Chain: s.chain, Logger: slog.New(slog.DiscardHandler)}))
	server := httptest.NewServer(m.Handler())
	var running sync.WaitGroup
	running.Go(func() { m.Run(s.Context()) })
	s.Cleanup(func() { server.CloseClientConnections(); server.Close(); running.Wait(); _ = m.Close() })
	return trust.Cosigner{Name: name, Key: s.Key(name).Public(), URL: server.URL}, dir
}

func TestReplacingEveryMirrorLeavesNoDocumentBehind(t *testing.T) {
	s, keys := withoutDocuments(t)
	s.startMirrors()
	config := s.chain.Current().Record.Config.Clone()
	config.Witnesses.Members = config.Witnesses.Members[1:]
	config.Mirrors = trust.Group{Quorum: 2}
	var dirs []string
	for i := range config.Mirrors.Quorum {
		member, dir := s.newMirror(fmt.Sprint("successor", i))
		config.Mirrors.Members, dirs = append(config.Mirrors.Members, member), append(dirs, dir)
	}
	s.options.Config = &config
	s.recover()
	for _, dir := range dirs {
		filled := must(archive.OpenCopy(t.Context(), dir, nil))
		for _, k := range keys {
			if _, err := filled.Document(k); err != nil {
				t.Fatalf("a new mirror lacks evidence: %v", err)
			}
		}
	}
	if epoch := s.witnesses[0].witness.Store().Chain().Current().Number; epoch != 2 {
		t.Errorf("a replaced witness tells those who ask of epoch %d only", epoch)
	}
}
