package recovery_test

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/certificate"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/notices"
	"meridian.example/cadastre/internal/incident/workdir"
)

func TestNoticesThatMayLackDraftsAreWrittenAndFail(t *testing.T) {
	s, in, replica := breakIn(t)
	contact, owner := entry.Contact{Key: s.Key("clerk").Public(), Roles: entry.AllRoles}, keys(s.Key(history.VictimKey))
	must(in.Log(&entry.AddContact{Holder: s.Probe.Holder, Contact: contact}, owner))
	s.check(in.Raw(slices.Repeat([][]byte{entry.Seal(entry.Hash{})}, 2*segment.ChunkSize)...))
	must(in.Log(&entry.RemoveContact{Holder: s.Probe.Holder, Key: contact.Key}, keys(s.Key("stranger"))))
	contact.Roles = entry.RoleEdit
	must(in.Log(&entry.AddContact{Holder: s.Probe.Holder, Contact: contact}, owner))
	s.save(in)
	s.options = s.attempt("second", s.options.Sources.Locations...)
	s.recover()

	// Only the mirrors and the replica are left with the chunk of seals.
	s.check(os.RemoveAll(filepath.Join(s.options.Dir, workdir.CopyDir)))
	s.check(os.Remove(filepath.Join(archive.LogDir(s.seed()), segment.Name(1))))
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
		t.Errorf("without a chunk: %d notices, %d drafts, and the error %v", letters, drafts, err)
	}
	if letters, drafts, err := write(replica); letters != 1 || drafts != 2 || err != nil {
		t.Errorf("with it: %d notices, %d drafts, and the error %v", letters, drafts, err)
	}
}
