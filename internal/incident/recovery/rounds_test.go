package recovery_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/intruder"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/node/mirror"
	"meridian.example/cadastre/internal/node/witness/cosign"
	"meridian.example/cadastre/internal/node/witness/gate"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// A round is a copy of the log, with its checkpoint as the stolen log key signs it.
type round struct {
	dir string
	*checkpoint.Signed
}

// planted is the round that every witness and mirror starts at.
func (s *scene) planted() round {
	dir := s.TempDir()
	s.check(archive.Clone(s.history.Copy("mirror0"), dir))
	return round{dir, must(s.chain.Current().Signer(s.Key("log"))).Sign(s.Head)}
}

// grow adds n entries of junk to a copy of a round, and has some witnesses cosign it.
func (s *scene) grow(from round, junk string, n int, witnesses ...*node) round {
	dir := s.TempDir()
	s.check(archive.Clone(from.dir, dir))
	a := must(archive.Open(dir, archive.Options{}))
	defer func() { s.check(a.Close()) }()
	s.check(a.Log.Append(slices.Repeat([][]byte{[]byte(junk)}, n)))
	tree := checkpoint.Tree{Size: a.Log.Size(), Root: must(a.Log.Root(a.Log.Size()))}
	signed := must(s.chain.Current().Signer(s.Key("log"))).Sign(tree)
	request := gate.Request{Old: from.Size, Proof: must(a.Log.ProveConsistency(from.Size, tree.Size)), Signed: signed}
	for _, w := range witnesses {
		signed = signed.With(must(s.add(w, request)))
	}
	return round{dir, signed}
}

// feed has mirrors cosign a round of the old kind, and shows them its witnesses but not each other.
func (s *scene) feed(r round, mirrors ...*node) {
	s.push(r, func(context.Context) ([]byte, error) { return s.withEveryVote(r.Signed), nil }, mirrors)
}

// withEveryVote has votes that no witness knows of. On them a mirror cosigns as those of earlier releases did with none.
func (s *scene) withEveryVote(signed *checkpoint.Signed) []byte {
	voted := &checkpoint.Signed{Checkpoint: signed.Checkpoint, Signatures: signed.Signatures[:1]}
	for _, w := range s.witnesses {
		voted = voted.With(trust.SignVote(signed.Checkpoint, w.name, s.Key(w.name)))
	}
	return voted.Bytes()
}

// push sends mirrors a round and its votes. It returns the mirrors' lines.
func (s *scene) push(r round, votes func(context.Context) ([]byte, error), mirrors []*node) (lines []byte) {
	a := must(archive.Open(r.dir, archive.Options{}))
	defer func() { s.check(a.Close()) }()
	var witnessed []byte
	if len(r.Signatures) > s.chain.Current().Config.Witnesses.Quorum {
		witnessed = r.Bytes()
	}
	for _, m := range mirrors {
		for ready := false; !ready && sleep.For(s.Context(), 10*time.Millisecond); {
			_, err := archive.NewRemote(m.url, nil, nil).Get(s.Context(), "/healthz", 10)
			ready = err == nil
		}
		line := must(intruder.InTerm(r.Origin, s.Key(m.name).Public(), s.Key("log"), func(term gate.Term) ([]byte, error) {
			return mirror.NewPusher(m.url, s.Key("log"), nil).Push(s.Context(), mirror.Round{
				Log: a.Log, Documents: a.DocumentUntil, Records: a.Records(), Checkpoint: r.Bytes(), Previous: witnessed, Term: term, Votes: votes,
			})
		}))
		lines = append(lines, line...)
	}
	return lines
}

// intercept has nodes answer with serve, unless that declines.
func intercept(serve func(n *node, w http.ResponseWriter, r *http.Request) bool, nodes ...*node) {
	for _, n := range nodes {
		honest := *n.handler.Load()
		n.serve(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if !serve(n, w, r) {
				honest.ServeHTTP(w, r)
			}
		}))
	}
}

// claim has nodes answer a fence with a round, and serve an empty page for a log.
func (s *scene) claim(claimed round, liars ...*node) {
	logSignature := must(s.chain.Current().CheckLog(claimed.Signed))
	intercept(func(n *node, w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path != "/fence" {
			return strings.HasPrefix(r.URL.Path, "/log/")
		}
		answer := trust.Answer{Cosigner: n.name, Tree: claimed.Tree, LogSignature: logSignature}
		answer.Sign(must(trust.ParseBundle(must(io.ReadAll(r.Body)))).Fence, s.Key(n.name))
		_, _ = w.Write(answer.Marshal())
		return true
	}, liars...)
}

func TestADeadBranchDatesNoTheft(t *testing.T) {
	s := startOld(t, history.Standard)
	base := s.planted()
	s.grow(base, "dead", 900, s.witnesses[30:]...)
	since := time.Now().Truncate(time.Second).Add(time.Second)
	time.Sleep(time.Until(since))
	stolen := s.grow(base, "stolen", 100, s.witnesses[:30]...)
	s.options.Sources.Locations = []string{stolen.dir}
	s.options.Ruling = &ruling.Draft{Stolen: []ruling.DraftTheft{{Key: s.Key("any").Public(), Since: &since, Unused: true}}}
	if d := s.recover().Findings.Dates[0]; d.From != base.Size || d.Until != stolen.Size {
		t.Fatalf("the theft lies between entries %d and %d, but got %+v", base.Size, stolen.Size, d)
	}
}

func TestATailThatOnlyLiarsClaimWaitsForTheSlowWitnesses(t *testing.T) {
	for name, down := range map[string]bool{"they answer": false, "they are down": true} {
		t.Run(name, func(t *testing.T) {
			s := startOld(t, history.Standard)
			tail := s.grow(s.planted(), "tail", 900)
			s.claim(tail, s.witnesses[31:]...)
			s.options.Sources.Locations = []string{tail.dir}
			intercept(func(_ *node, _ http.ResponseWriter, r *http.Request) bool {
				return r.URL.Path == "/fence" && !sleep.For(r.Context(), 1500*time.Millisecond)
			}, s.witnesses[24:31]...)
			setDown(down, s.witnesses[24:31]...)
			head, unproven := s.Head, uint64(0)
			if down {
				s.claim(tail, s.mirrors[2]) // or the mirrors would prove it unsaved
				head, unproven = tail.Tree, 900
			}
			if f := s.recover().Findings; f.Head != head || f.Unproven != unproven {
				t.Fatalf("the head has %d entries, %d of them unproven; want %d and %d", f.Head.Size, f.Unproven, head.Size, unproven)
			}
		})
	}
}

// add puts a checkpoint to one witness, as someone with the log key.
func (s *scene) add(w *node, request gate.Request) (checkpoint.Signature, error) {
	logKey := s.Key("log")
	if request.Signed.Origin != s.chain.Current().Origin { // the first recovery's epoch
		logKey = s.Key("first log")
	}
	return intruder.InTerm(request.Signed.Origin, s.Key(w.name).Public(), logKey, func(term gate.Term) (checkpoint.Signature, error) {
		request.Term = term
		return w.witness.Store().Add(request, time.Now())
	})
}

// falsify has a mirror serve junk for the entries of the tiles with these indexes in them.
func falsify(mirror *node, indexes ...uint64) {
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		isHidden := slices.ContainsFunc(indexes, func(index uint64) bool {
			return strings.HasPrefix(r.URL.Path, fmt.Sprintf("/log/tile/entries/%03d", index/segment.TileSize))
		})
		if isHidden {
			_, _ = w.Write(bytes.Repeat([]byte("\x00\x01x"), segment.TileSize))
		}
		return isHidden
	}, mirror)
}

// flood has witnesses sign so many checkpoints after a round that one reply cannot show what they forgot.
func (s *scene) flood(from round, witnesses ...*node) {
	last := s.grow(from, "flood", cosign.MaxRetained)
	a := must(archive.Open(last.dir, archive.Options{}))
	defer func() { s.check(a.Close()) }()
	signer := must(s.chain.Current().Signer(s.Key("log")))
	var requests []gate.Request
	for size := from.Size + 1; size <= last.Size; size++ {
		signed := signer.Sign(checkpoint.Tree{Size: size, Root: must(a.Log.Root(size))})
		requests = append(requests, gate.Request{Old: size - 1, Proof: must(a.Log.ProveConsistency(size-1, size)), Signed: signed})
	}
	var wg sync.WaitGroup
	for _, w := range witnesses {
		wg.Go(func() {
			for i, request := range requests {
				if i == 0 { // it skips the round, and so looks like one that has forgotten it
					request.Old, request.Proof = s.Head.Size, must(a.Log.ProveConsistency(s.Head.Size, request.Signed.Size))
				}
				must(s.add(w, request))
			}
		})
	}
	wg.Wait()
}

// hideByFlood leaves the witnesses split, and unable to show that they never signed a round that follows base.
func (s *scene) hideByFlood(base, forgotten round) {
	s.flood(forgotten, s.witnesses[:16]...)
	s.grow(base, "withheld", 9, s.witnesses[16:]...)
}

// lose takes a mirror down for good.
func (s *scene) lose(mirror *node) {
	setDown(true, mirror)
	s.options.Sources.SkipMirrors = append(s.options.Sources.SkipMirrors, mirror.name)
}

// withNote returns the directory of a round, which then shows its note as a replica's does.
func (s *scene) withNote(r round) string {
	a := must(archive.Open(r.dir, archive.Options{}))
	s.check(errors.Join(a.PutCheckpoint(r.Bytes()), a.Close()))
	return r.dir
}
