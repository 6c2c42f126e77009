package recovery_test

import (
	"bytes"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/audit"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/witness/cosign"
	"meridian.example/cadastre/internal/witness/gate"
)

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

func TestATileThatTheReplicasLackDoesNotDiscardThoseThatTheyServe(t *testing.T) {
	s := start(t, history.Standard)
	saved := s.planted()
	open := s.grow(saved, "open", 900, s.witnesses...)
	s.feed(open, s.mirrors[0])
	s.options.Sources.Locations = nil
	s.options.Sources.SkipMirrors = []string{s.mirrors[1].name, s.mirrors[2].name}
	falsify(s.mirrors[0], saved.Size-2*segment.TileSize, saved.Size+2*segment.TileSize)
	s.withReplica(saved.dir)
	refusal, _ := s.refused(audit.MissingEntries)
	if offer := refusal.GiveUp; offer == nil || len(offer.Entries) != 1 || offer.Entries[0].First < saved.Size {
		t.Fatalf("a replica serves %d entries, and it offers %+v", saved.Size, offer)
	}
}

func TestARoundThatNobodyHoldsDoesNotDiscardTheSavedOneThatTheReplicasServe(t *testing.T) {
	s := start(t, history.Standard)
	saved := s.grow(s.planted(), "saved", 7, s.witnesses...)
	s.grow(saved, "withheld", 9, s.witnesses...)
	s.withReplica(s.withNote(saved))
	s.giveUp(audit.MissingEntries, saved)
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

// choose wants a refusal with no ruling on offer, and returns the choice that keeps a head.
func (s *scene) choose(cause audit.Cause, head checkpoint.Tree) *audit.Draft {
	s.Helper()
	refusal, _ := s.refused(cause)
	if refusal.GiveUp != nil {
		s.Fatalf("the evidence cannot tell, and it offers %+v", refusal.GiveUp)
	}
	i := slices.IndexFunc(refusal.Choices, func(c audit.Choice) bool { return c.Head == head })
	if i < 0 {
		s.Fatalf("the choices are %+v", refusal.Choices)
	}
	return &audit.Draft{GiveUp: refusal.Choices[i].GiveUp, ReviveUntried: true}
}

// passesOnlyWith wants a draft that a check calls wrong until the trustee agrees to lose a history.
func (s *scene) passesOnlyWith(size uint64, sources ...string) {
	s.Helper()
	if wrong := s.faultsOf(unedited, sources...).Wrong; len(wrong) != 1 || !strings.HasSuffix(wrong[0], fmt.Sprint("--give-up ", size)) {
		s.Errorf("the check finds: %q", wrong)
	}
	if wrong := s.faultsAgreeing([]uint64{size}, unedited, sources...).Wrong; len(wrong) > 0 {
		s.Errorf("the trustee agrees, and the check finds: %q", wrong)
	}
}

func TestARoundThatMayHaveBeenSavedIsNeitherDroppedNorForcedUnasked(t *testing.T) {
	for name, hide := range map[string]func(s *scene, base, claimed round){
		"the witnesses may have forgotten it": func(s *scene, base, claimed round) {
			s.hideByFlood(base, claimed)
		},
		"nine show it, and its other signers are silent": func(s *scene, base, claimed round) {
			s.grow(s.grow(base, "claimed", 5, s.witnesses[:9]...), "withheld", 9, s.witnesses[:9]...)
			s.grow(base, "other", 20, s.witnesses[9:33]...)
			setDown(true, s.witnesses[33:]...)
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := start(t, history.Standard)
			base := s.planted()
			claimed := s.grow(base, "claimed", 5)
			hide(s, base, claimed)
			s.claim(claimed, s.mirrors[2])

			// A draft made without the round is dropped once a source has it.
			s.options.Sources.SkipMirrors = []string{s.mirrors[2].name}
			blind, _ := s.refused(audit.Scattered)
			s.options.Ruling = &audit.Draft{GiveUp: *blind.GiveUp}
			trustees := s.options.Signatures.AtHand
			s.draft()
			s.passesOnlyWith(claimed.Size, claimed.dir)
			s.options.Sources.Locations, s.options.Signatures.AtHand = []string{claimed.dir}, trustees
			keeping, dropping := s.choose(audit.Scattered, claimed.Tree), s.choose(audit.Scattered, base.Tree)
			if len(keeping.GiveUp.InDoubt) > 0 {
				t.Errorf("to keep the round gives up %v", keeping.GiveUp.InDoubt)
			}

			s.options.Ruling = dropping
			s.draft()
			s.options.Signatures.AtHand = trustees
			if head := s.recover().Record.Head; head != base.Tree {
				t.Errorf("the trustees chose %v, and got %v", base.Tree, head)
			}
		})
	}
}

func TestACopyThatEndsInAnothersHoleLeavesTheChoiceToTheTrustees(t *testing.T) {
	s, short, long := hidingSavedEntries(t, false)
	// The first mirror's damaged copy comes as a source that the operators brought.
	disk := httptest.NewServer(httputil.NewSingleHostReverseProxy(must(url.Parse(s.mirrors[0].url))))
	t.Cleanup(disk.Close)
	s.options.Sources.Locations = []string{disk.URL}
	if ruling := s.choose(audit.MissingEntries, short.Tree); !slices.Equal(ruling.GiveUp.InDoubt, []uint64{long.Size}) {
		t.Errorf("to keep the shorter gives up %v", ruling.GiveUp.InDoubt)
	}
	s.options.Ruling = s.choose(audit.MissingEntries, long.Tree)
	holes, _ := s.refused(audit.MissingEntries)
	s.options.Ruling.GiveUp = *holes.GiveUp
	trustees := s.options.Signatures.AtHand
	s.draft()
	s.passesOnlyWith(short.Size, disk.URL)
	s.options.Signatures.AtHand = trustees
	if record := s.recover().Record; record.Head != long.Tree || len(record.Lost) != 1 {
		t.Errorf("the head has %d of %d entries, and gives up %v", record.Head.Size, long.Size, record.Lost)
	}
}

func TestARoundThatOnlyADiskHasAndTheWitnessesMayHaveForgottenCanBeKept(t *testing.T) {
	s := start(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 5)
	s.hideByFlood(base, saved)
	s.lose(s.mirrors[2])
	s.options.Sources.Locations = []string{saved.dir}
	s.options.Ruling = s.choose(audit.Scattered, saved.Tree)
	if head := s.recover().Record.Head; head != saved.Tree {
		t.Errorf("the trustees chose %v, and got %v", saved.Tree, head)
	}
}
