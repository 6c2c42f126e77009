package recovery_test

import (
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/trust"
)

func TestOnlyAValidErasureDuringAnAuditExcusesAnAbsentDocument(t *testing.T) {
	for signer, valid := range map[string]bool{history.VictimKey: true, "thief": false} {
		t.Run(signer, func(t *testing.T) {
			s, in, replica := breakIn(t)
			victim, doc := s.Key(history.VictimKey), entry.NewDocument([]byte("a name and an address"))
			set := must(in.Log(&entry.SetDetails{Holder: s.Probe.Holder, Key: victim.Public(), Details: doc.Hash()}, keys(victim), doc))
			s.save(in)
			source := t.TempDir()
			s.check(os.CopyFS(source, os.DirFS(replica)))
			s.check(intruder.AlterDocuments(source, "a name and", "0000000000"))

			s.options = s.attempt("audit", source)
			erase := sync.OnceFunc(func() {
				must(in.Log(&entry.Erase{Holder: s.Probe.Holder, Index: set.Index, Document: doc.Hash()}, keys(s.Key(signer))))
				s.save(in)
				s.save(in) // mirrors learn from the next round that one was fully cosigned
			})
			s.onLog(func(line string) {
				if strings.Contains(line, "head:") {
					erase()
				}
			})
			f := must(s.audit(t.Context())).Findings
			blamed := slices.ContainsFunc(slices.Concat(f.Documents.Missing, f.Documents.Restored), func(d findings.Document) bool { return d.Index == set.Index })
			if excused := len(f.Documents.ErasedLater) == 1; excused != valid || blamed && valid {
				t.Errorf("erased later: %v; listed as lost: %t", f.Documents.ErasedLater, blamed)
			}
		})
	}
}

func TestAnErasureWhileTheSameRunChecksDocumentsExcusesAnAbsentOne(t *testing.T) {
	s, in, replica := breakIn(t)
	victim, doc := s.Key(history.VictimKey), entry.NewDocument([]byte("a name and an address"))
	set := must(in.Log(&entry.SetDetails{Holder: s.Probe.Holder, Key: victim.Public(), Details: doc.Hash()}, keys(victim), doc))
	s.save(in)
	source := t.TempDir()
	s.check(os.CopyFS(source, os.DirFS(replica)))
	s.check(intruder.AlterDocuments(source, "a name and", "0000000000"))

	s.options = s.attempt("second", source)
	s.onLog(func(line string) {
		if !strings.Contains(line, "checking the remaining documents") {
			return
		}
		dir := t.TempDir()
		s.check(must(archive.Open(dir, archive.Options{Trust: s.chain, Seed: s.seed()})).Close())
		chain := must(trust.Parse(must(os.ReadFile(s.file(recovery.PublicTrustFile))))).WithAddresses(s.chain.Addresses())
		leader := must(intruder.Break(dir, chain, s.options.LogKey))
		must(leader.Log(&entry.Erase{Holder: s.Probe.Holder, Index: set.Index, Document: doc.Hash()}, keys(victim)))
		s.save(leader)
		s.save(leader) // mirrors learn from the next round that one was fully cosigned
		s.check(leader.Close())
	})
	if erased := s.recover().Findings.Documents.ErasedLater; len(erased) != 1 || erased[0].Index != set.Index {
		t.Errorf("erased later: %v", erased)
	}
}

func TestALaterRunPutsNoDocumentInTheSeedThatTheNewEpochHasErased(t *testing.T) {
	s, in, replica := breakIn(t)
	victim := s.Key(history.VictimKey)
	var docs []document.Key
	for range 2 {
		doc := entry.NewDocument([]byte("a name and an address"))
		set := must(in.Log(&entry.SetDetails{Holder: s.Probe.Holder, Key: victim.Public(), Details: doc.Hash()}, keys(victim), doc))
		docs = append(docs, document.Key{Index: set.Index, Hash: doc.Hash()})
	}
	s.save(in)
	s.options = s.attempt("second")
	s.recoverUntil("replicas can start")
	for _, m := range s.mirrors {
		m.onDocuments(func(w http.ResponseWriter, _ *http.Request, _ http.Handler) { w.WriteHeader(http.StatusForbidden) })
	}
	dir := t.TempDir()
	s.check(must(archive.Open(dir, archive.Options{Trust: s.chain, Seed: s.seed()})).Close())
	chain := must(trust.Parse(must(os.ReadFile(s.file(recovery.PublicTrustFile))))).WithAddresses(s.chain.Addresses())
	leader := must(intruder.Break(dir, chain, s.options.LogKey))
	for i, signer := range []string{history.VictimKey, "thief"} {
		must(leader.Log(&entry.Erase{Holder: s.Probe.Holder, Index: docs[i].Index, Document: docs[i].Hash}, keys(s.Key(signer))))
	}
	s.save(leader)
	s.save(leader) // mirrors learn from the next round that one was fully cosigned
	s.check(leader.Close())

	s.options.Sources.Locations = []string{replica}
	s.recoverUntil("never")
	for i, isErased := range []bool{true, false} {
		if _, err := document.NewDir(archive.DocumentDir(s.seed())).Get(docs[i]); (err != nil) != isErased {
			t.Errorf("validly erased: %t, and the seed gives: %v", isErased, err)
		}
	}
}
