package recovery_test

import (
	"context"
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/document"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/recovery"
)

func TestAnOpenRoundThatCannotBeWrittenIsAnErrorAndNoRefusal(t *testing.T) {
	s := start(t, history.Standard)
	witnessed := s.grow(s.planted(), "witnessed", 7, s.witnesses...)
	s.withReplica(witnessed.dir)
	inTheWay := filepath.Join(s.options.Dir, audit.OpenRoundDir)
	s.check(os.WriteFile(inTheWay, nil, 0o644))
	_, err := recovery.Run(t.Context(), s.options)
	if _, refused := errors.AsType[*audit.Refusal](err); refused || err == nil {
		t.Fatalf("it ended with: %v", err)
	}
	s.check(os.Remove(inTheWay))
	s.recoverAt(witnessed)
}

func TestARunThatStoppedBeforeTheOpenRoundsDocumentsFetchesThemNextTime(t *testing.T) {
	s := start(t, history.Standard)
	details, key := entry.NewDocument([]byte("person: A. Member")), s.Key("member")
	change := &entry.Change{Context: s.chain.Current().Effect().Context, Op: &entry.AddContact{
		Holder: s.Probe.Holder, Contact: entry.Contact{Key: key.Public(), Roles: entry.AllRoles, Details: details.Hash()},
	}}
	change.Sign(key)
	witnessed := s.grow(s.planted(), string(change.Bytes()), 1, s.witnesses...)
	named := document.Key{Index: witnessed.Size - 1, Hash: details.Hash()}
	s.check(must(document.Open(archive.DocumentDir(witnessed.dir))).Put(document.Document{Key: named, Data: details}))
	s.withReplica(witnessed.dir)
	ctx, stop := context.WithCancel(s.Context())
	defer stop()
	s.onLog(func(line string) {
		if strings.Contains(line, "the replicas had entries") {
			stop()
		}
	})
	if _, err := recovery.Run(ctx, s.options); err == nil {
		s.Fatal("the stopped run went on to its end")
	}
	s.recoverAt(witnessed)
	holders := 0
	for _, m := range s.mirrors {
		if _, err := document.NewDir(archive.DocumentDir(s.history.Copy(m.name))).Get(named); err == nil {
			holders++
		}
	}
	if holders < s.chain.Current().Config.Mirrors.Quorum {
		t.Fatalf("the entry stands, and %d mirrors have its document", holders)
	}
}
