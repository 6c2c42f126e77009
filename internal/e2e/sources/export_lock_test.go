package sources

import (
	"strings"
	"testing"

	"meridian.example/cadastre/internal/e2e/site"
	"meridian.example/cadastre/internal/registry/exporter"
)

func TestAnExportDoesNotOvertakeAnotherInItsDirectory(t *testing.T) {
	s, dir := site.FoundSmall(t), t.TempDir()
	running := site.Must(exporter.Lock(dir))
	if text, status := s.Text("export", "--trust", s.Trust, "--dir", dir); status != 1 || !strings.Contains(text, "another process") {
		t.Errorf("beside another export, it exits %d:\n%s", status, text)
	}
	s.Check(running.Close())
	if text, status := s.Text("export", "--trust", s.Trust, "--dir", dir); status != 0 {
		t.Errorf("after the other, it exits %d:\n%s", status, text)
	}
}
