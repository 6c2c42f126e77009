package recovery_test

import (
	"crypto/sha256"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/notices"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
)

func TestNoticesThatMayLackDraftsAreWrittenAndFail(t *testing.T) {
	s, in, replica := breakIn(t)
	contact, owner := entry.Contact{Key: s.Key("clerk").Public(), Roles: entry.AllRoles}, keys(s.Key(history.VictimKey))
	must(in.Log(&entry.AddContact{Holder: s.Probe.Holder, Contact: contact}, owner))
	var seals [][]byte
	for i := range 2 * segment.ChunkSize {
		seals = append(seals, entry.Seal(sha256.Sum256(fmt.Append(nil, i))))
	}
	s.check(in.Raw(seals...))
	must(in.Log(&entry.RemoveContact{Holder: s.Probe.Holder, Key: contact.Key}, keys(s.Key("stranger"))))
	contact.Roles = entry.RoleEdit
	must(in.Log(&entry.AddContact{Holder: s.Probe.Holder, Contact: contact}, owner))
	s.save(in)
	s.options = s.attempt("second", s.options.Sources.Locations...)
	s.recover()

	// Only the mirrors and the replica are left with some of the seals.
	s.check(os.RemoveAll(filepath.Join(s.options.Dir, workdir.CopyDir)))
	path := filepath.Join(archive.LogDir(s.seed()), segment.Name(0))
	rotten := must(os.ReadFile(path))
	clear(rotten[len(rotten)*7/10 : len(rotten)*8/10])
	s.check(durable.WriteFile(path, rotten, 0o644))
	setDown(true, s.mirrors...)
	c := must(certificate.Parse(must(os.ReadFile(s.file("certificate")))))
	write := func(sources ...string) (letters, drafts int, err error) {
		err = must(notices.Open(t.Context(), s.options.Dir, c, sources)).Write(t.Context(), func(l *notices.Letter) error {
			letters, drafts = letters+1, drafts+len(l.Drafts)
			return nil
		})
		return letters, drafts, err
	}
	if letters, drafts, err := write(); letters != 1 || err == nil || !strings.Contains(err.Error(), "--source") {
		t.Errorf("without them: %d notices, %d drafts, and the error %v", letters, drafts, err)
	}
	if letters, drafts, err := write(replica); letters != 1 || drafts != 2 || err != nil {
		t.Errorf("with them: %d notices, %d drafts, and the error %v", letters, drafts, err)
	}
}
