package recovery_test

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"sync"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/trust"
)

// emptyMirror has a node serve as a mirror with an empty disk.
func (s *scene) emptyMirror(n *node) {
	m := must(mirror.Open(mirror.Config{Dir: s.TempDir(), Key: s.Key(n.name), Chain: s.chain, Logger: slog.New(slog.DiscardHandler)}))
	var running sync.WaitGroup
	running.Go(func() { m.Run(s.Context()) })
	s.Cleanup(func() { setDown(true, n); running.Wait(); _ = m.Close() })
	n.serve(m.Handler())
}

// replaceMirrors signs an upkeep to empty mirrors, and gives its record to all of its cosigners.
func (s *scene) replaceMirrors() (next *trust.Chain, successors []*node) {
	approve := func(statement trust.Statement) {
		for _, trustee := range s.options.Signatures.AtHand {
			statement.Sign(trustee.Key)
		}
	}
	chain := must(trust.Parse(must(os.ReadFile(s.file(recovery.PublicTrustFile))))).WithAddresses(s.chain.Addresses())
	order := chain.Current().Fence("upkeep")
	approve(order)
	fencing := cosigners.Fence(s.Context(), s.options.Client, chain, order, nil)
	search := &settle.Search{Chain: chain, Client: s.options.Client, Upkeep: true}
	standing := must(search.Settle(s.Context(), func(bool) cosigners.Heard { return fencing.Hear(true) }))
	record := chain.Current().Draft(trust.Upkeep, standing.Tree(), order, fencing.Answers())
	record.Escrow = standing.Head.Escrow
	record.Config.LogKey, record.Config.Mirrors = s.Key("upkeep log").Public(), trust.Group{Quorum: 2}
	for i := range record.Config.Mirrors.Quorum {
		n := &node{name: fmt.Sprint("successor", i)}
		server := httptest.NewServer(n)
		s.Cleanup(func() { server.CloseClientConnections(); server.Close() })
		s.emptyMirror(n)
		successors = append(successors, n)
		record.Config.Mirrors.Members = append(record.Config.Mirrors.Members, trust.Cosigner{Name: n.name, Key: s.Key(n.name).Public(), URL: server.URL})
	}
	approve(record)
	next = must(chain.Extend(record))
	for _, c := range next.Current().Config.Cosigners() {
		s.check(s.options.Client.OpenEpoch(s.Context(), c, next))
	}
	return next, successors
}

// openUpkeep saves the first round of an upkeep's epoch, from a replica's directory.
func (s *scene) openUpkeep(next *trust.Chain, dir string) {
	record := next.Current().Record
	s.check(archive.PutRecord(dir, record.Epoch, record.Marshal()))
	leader := must(intruder.Break(dir, next, s.Key("upkeep log")))
	s.check(leader.Raw(entry.EpochParts(record.Marshal())...))
	s.save(leader)
	s.check(leader.Close())
}

func TestARecoveryReadsTheDroppedMirrorsIfAnUnopenedUpkeepsOwnAreDown(t *testing.T) {
	s, in, _ := breakIn(t)
	s.save(in)
	_, successors := s.replaceMirrors()
	s.options = s.attempt("second")
	s.options.Config = new(s.chain.Current().Config.Clone())
	for _, n := range successors {
		s.lose(n)
	}
	s.recover()
}

func TestMirrorsThatAnOpenedUpkeepDroppedKeepNoCutFromBeingOffered(t *testing.T) {
	s, in, replica := breakIn(t)
	s.save(in)
	next, successors := s.replaceMirrors()
	backup, lost := t.TempDir(), t.TempDir()
	s.check(os.CopyFS(backup, os.DirFS(replica)))
	s.openUpkeep(next, backup)
	s.check(os.CopyFS(lost, os.DirFS(backup)))
	leader := must(intruder.Break(lost, next, s.Key("upkeep log")))
	s.check(leader.Raw([]byte("an entry that no backup has")))
	s.save(leader)
	s.check(leader.Close())
	setDown(true, s.mirrors...)
	for _, n := range successors {
		s.emptyMirror(n)
	}
	s.options = s.attempt("second", backup)
	if refusal, _ := s.refused(findings.MissingEntries); len(refusal.Cuts) == 0 {
		t.Error(refusal)
	}
}

func TestARecoveryReadsTheMirrorsThatAnUnopenedUpkeepDropped(t *testing.T) {
	s, in, _ := breakIn(t)
	s.save(in)
	s.replaceMirrors()
	setDown(true, s.mirrors[0])
	s.options = s.attempt("second")
	if f := s.recover().Findings; f.DocumentsMissing > 0 {
		t.Errorf("%d documents are called missing", f.DocumentsMissing)
	}
}

func TestARecoveryFindsADocumentThatOnlyAnEarlierUpkeepsMirrorsHold(t *testing.T) {
	s := start(t, history.Standard)
	s.options.Config = new(s.chain.Current().Config.Clone()) // which has the trustees sign the mirrors' URLs
	s, in, replica := breakInto(t, s)
	victim, doc := s.Key(history.VictimKey), entry.NewDocument([]byte("a name and an address"))
	set := must(in.Log(&entry.SetDetails{Holder: s.Probe.Holder, Key: victim.Public(), Details: doc.Hash()}, keys(victim), doc))
	s.save(in)
	s.save(in)
	next, _ := s.replaceMirrors()
	source := t.TempDir()
	s.check(os.CopyFS(source, os.DirFS(replica)))
	s.check(intruder.AlterDocuments(source, "a name and", "0000000000"))
	s.openUpkeep(next, source)

	for _, m := range s.mirrors { // As behind a proxy, their sockets prove nothing.
		direct := *m.handler.Load()
		m.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			direct.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), http.LocalAddrContextKey, &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1), Port: 1})))
		}))
	}
	setDown(true, s.mirrors[0]) // One that is gone, as it should be by now, is not waited for.
	s.options = s.attempt("second", source)
	f := s.recover().Findings
	if _, err := document.NewDir(archive.DocumentDir(s.seed())).Get(document.Key{Index: set.Index, Hash: doc.Hash()}); err != nil || f.DocumentsMissing > 0 {
		t.Errorf("%d documents are called missing, and the seed gives: %v", f.DocumentsMissing, err)
	}
}
