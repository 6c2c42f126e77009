package erasure

import (
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/internal/drill/cluster"
	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/testenv"
)

func TestAnAuditThatReadNoKeeperOfDocumentsDoesNotPassForClean(t *testing.T) {
	testenv.Slow(t)
	s := site.FoundWith(t, cluster.Options{Replicas: 1, Witnesses: 7, Quorum: 5})
	s.Person(s.Client())
	s.Recover(0)
	args := []string{"audit", "--trust", s.Trust, "--dir", t.TempDir(), "--source", filepath.Join(s.AuditDir, "seed")}
	for _, m := range s.Mirrors {
		args = append(args, "--skip-mirror", m.Name)
	}
	if text, status := s.Text(args...); status != 6 || !strings.Contains(text, "no source has the document") {
		t.Errorf("status %d: %s", status, text)
	}
}
