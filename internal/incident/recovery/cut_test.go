package recovery_test

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/head"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

func plain(r round) head.Cut  { return head.Cut{Tree: r.Tree} }
func marked(r round) head.Cut { return head.Cut{Tree: r.Tree, Marked: true} }

// offered wants a refusal that lists exactly these cuts, and offers no ruling.
func (s *scene) offered(cause findings.Cause, want ...head.Cut) *findings.Refusal {
	s.Helper()
	refusal, _ := s.refused(cause)
	if !slices.Equal(refusal.Cuts, want) || refusal.GiveUp != nil || !strings.Contains(refusal.WayOn, "No cut is safe") {
		s.Fatalf("the cuts are %v, want %v: %v", refusal.Cuts, want, refusal)
	}
	return refusal
}

// announces wants a refusal to say that all from base to the end of a round may be lost.
func (s *scene) announces(refusal *findings.Refusal, base, lost round) {
	s.Helper()
	if risk := refusal.AtRisk; risk.First > base.Size || risk.End < lost.Size || !strings.Contains(refusal.WayOn, risk.String()+" may have been saved, and may be lost") {
		s.Fatalf("entries %d to %d may be lost, and it says: %v", base.Size, lost.Size-1, refusal)
	}
}

// draftCut drafts the record of a cut, and wants a check with these sources to pass it only if the
// trustee types that very cut. It returns what the trustee is then warned of.
func (s *scene) draftCut(at checkpoint.Tree, sources ...string) string {
	s.Helper()
	trustees := s.options.Signatures.AtHand
	s.options.CutAt = &at
	s.draft()
	s.options.Signatures.AtHand = trustees
	check := s.checker(unedited, sources...)
	sameSize := checkpoint.Tree{Size: at.Size, Root: checkpoint.Hash{1}}
	for _, typed := range []*checkpoint.Tree{nil, &sameSize} {
		if wrong := check(typed).Wrong; len(wrong) != 1 || !strings.Contains(wrong[0], "cut") {
			s.Errorf("with the cut %v, the check finds: %q", typed, wrong)
		}
	}
	faults := check(&at)
	if len(faults.Wrong) > 0 {
		s.Errorf("the trustee agrees, and the check finds: %q", faults.Wrong)
	}
	return strings.Join(faults.Warnings, "\n")
}

// cutAt recovers by a cut, and wants a certificate that has that head and owns up to it.
func (s *scene) cutAt(want round) *trust.Record {
	s.Helper()
	s.options.CutAt = &want.Tree
	f := s.recover().Findings
	_, v := s.certified()
	if v.Record.Head != want.Tree || len(v.Record.Abandoned) == 0 || f.AtRisk == nil {
		s.Fatalf("the cut is at %v; the record has %v, and abandons %v", want.Tree, v.Record.Head, v.Record.Abandoned)
	}
	return v.Record
}

func TestALyingMirrorCannotChooseWhatACutKeeps(t *testing.T) {
	for name, rounds := range map[string]int{"it claims an extension": 0, "it claims a fork from before saved rounds": 3} {
		t.Run(name, func(t *testing.T) {
			s := startOld(t, history.Standard)
			saved := s.planted()
			claimed := s.grow(saved, "claimed", 900)
			for range rounds {
				saved = s.grow(saved, "saved", 100, s.witnesses...)
				s.feed(saved, s.mirrors[:2]...)
			}
			s.grow(saved, "x", 2, s.witnesses[:20]...)
			s.grow(saved, "y", 2, s.witnesses[20:]...)
			s.claim(claimed, s.mirrors[2])
			s.options.Sources.Locations = []string{claimed.dir}
			_ = s.offered(findings.Scattered, plain(saved)) // unmarked, since that mirror shows no note
			s.options.CutAt = &claimed.Tree
			_, _ = s.refused(findings.BadCut)
			s.cutAt(saved)
		})
	}
}

func TestACutCanGiveUpOnlyTheLastBatch(t *testing.T) {
	s := generateOld(t, history.Standard, history.MinChanges)
	s.startWitnesses()
	base := s.planted()
	kept := s.grow(base, "kept", 500, s.witnesses[:28]...)
	lost := s.grow(kept, "lost", 11, s.witnesses[:28]...)
	setDown(true, s.witnesses[28:]...)
	s.loseMirrors()
	s.options.Sources.Locations = []string{kept.dir}
	s.announces(s.offered(findings.MissingEntries, plain(base), plain(kept)), base, lost)

	// A run that lacks the copy must not keep less under the same cut.
	s.options.CutAt, s.options.Sources.Locations = &kept.Tree, []string{base.dir}
	_, _ = s.refused(findings.BadCut)
	s.options.Sources.Locations = []string{kept.dir}
	s.cutAt(kept)
}

func TestARoundThatAMirrorAnswersWithIsMarkedAndNotForced(t *testing.T) {
	for name, test := range map[string]struct {
		cause findings.Cause
		hide  func(s *scene, base, claimed round)
	}{
		"every witness is on a withheld round": {findings.MissingEntries, func(s *scene, base, _ round) {
			s.grow(base, "withheld", 9, s.witnesses...)
		}},
		"the witnesses may have forgotten it": {findings.Scattered, (*scene).hideByFlood},
		"nine show it, and its other signers are silent": {findings.Scattered, func(s *scene, base, _ round) {
			s.grow(s.grow(base, "claimed", 5, s.witnesses[:9]...), "withheld", 9, s.witnesses[:9]...)
			s.grow(base, "other", 20, s.witnesses[9:33]...)
			setDown(true, s.witnesses[33:]...)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			s := startOld(t, history.Standard)
			base := s.planted()
			claimed := s.grow(base, "claimed", 5)
			test.hide(s, base, claimed)
			s.claim(claimed, s.mirrors[2])

			s.options.Sources.SkipMirrors = []string{s.mirrors[2].name}
			s.announces(s.offered(test.cause, plain(base)), base, claimed)
			if warnings := s.draftCut(base.Tree, claimed.dir); !strings.Contains(warnings, "another cut, at "+settle.CutName(claimed.Tree)) {
				t.Errorf("a trustee who has the round is told only: %s", warnings)
			}
			s.options.Sources.Locations = []string{claimed.dir}
			s.cutAt(claimed) // in place of the unsigned draft
		})
	}
}

// Nothing is read into a copy that no cosigner answers for. So no cut that lacks its round may be marked.
func TestARoundThatOnlyACopyHasIsNeverLostUnannounced(t *testing.T) {
	for name, bring := range map[string]func(s *scene, base, saved round) (source string){
		"on a disk": func(_ *scene, _, saved round) string { return saved.dir },
		"on a bare copy, before a refused upload": func(s *scene, _, saved round) string { return s.grow(saved, "refused", 900).dir },
		"on a mirror's disk, before a refused upload": func(s *scene, _, saved round) string {
			s.feed(saved, s.mirrors[2])
			disk := s.grow(saved, "refused", 900).dir
			s.check(os.CopyFS(disk+"/cosigner", os.DirFS(s.history.Copy(s.mirrors[2].name)+"/cosigner")))
			return disk
		},
		"beside a longer rival at two mirrors": func(s *scene, base, saved round) string {
			s.feed(s.grow(base, "rival", 7), s.mirrors[:2]...)
			return saved.dir
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := startOld(t, history.Standard)
			base := s.planted()
			saved := s.grow(base, "saved", 5)
			source := bring(s, base, saved)
			s.hideByFlood(base, saved)
			s.lose(s.mirrors[2])
			s.options.Sources.Locations = []string{source}
			refusal, _ := s.refused(findings.Scattered)
			s.announces(refusal, base, saved)
			if slices.ContainsFunc(refusal.Cuts, func(c head.Cut) bool { return c.Marked }) {
				t.Errorf("a mirror is silent, and the cuts are %v", refusal.Cuts)
			}
			if warnings := s.draftCut(base.Tree, source); !strings.Contains(warnings, refusal.AtRisk.String()+" may have been saved") {
				t.Errorf("a trustee is told only: %s", warnings)
			}
			s.cutAt(saved)
		})
	}
}

func TestACutAdoptsNoOtherHistory(t *testing.T) {
	s := startOld(t, history.Standard)
	base := s.planted()
	saved, swapped := s.grow(base, "saved", 5), s.grow(base, "swapped", 5)
	s.hideByFlood(base, saved)
	s.lose(s.mirrors[2])
	s.options.CutAt, s.options.Sources.Locations = &saved.Tree, []string{swapped.dir}
	_, _ = s.refused(findings.BadCut)
	s.cutAt(base) // and not at the end of the copy
}

func TestTwoMirrorsForceNoRoundOnTheTrustees(t *testing.T) {
	for name, test := range map[string]struct {
		cause findings.Cause
		hide  func(s *scene, base round)
	}{
		"a withheld round": {findings.MissingEntries, func(s *scene, base round) { s.grow(base, "withheld", 9, s.witnesses...) }},
		"a flood":          {findings.Scattered, func(s *scene, base round) { s.hideByFlood(base, s.grow(base, "other", 5)) }},
	} {
		t.Run(name, func(t *testing.T) {
			s := startOld(t, history.Standard)
			base := s.planted()
			unwitnessed := s.grow(base, "unwitnessed", 5)
			s.feed(unwitnessed, s.mirrors[:2]...)
			test.hide(s, base)
			_ = s.offered(test.cause, plain(base), marked(unwitnessed))
			s.draftCut(base.Tree)
			if record := s.cutAt(base); !slices.Contains(record.Abandoned, unwitnessed.Tree) {
				t.Errorf("the record names only %v", record.Abandoned)
			}
		})
	}
}

func TestTheRoundThatASilentMirrorServesIsNeverLostUnannounced(t *testing.T) {
	s := startOld(t, history.Standard)
	base := s.planted()
	saved := s.grow(base, "saved", 5)
	s.feed(saved, s.mirrors[2])
	s.hideByFlood(base, saved)
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		isLog := strings.HasPrefix(r.URL.Path, "/log/")
		if !isLog {
			w.WriteHeader(http.StatusNotFound)
		}
		return !isLog
	}, s.mirrors[2])
	refusal := s.offered(findings.Scattered, plain(base))
	s.announces(refusal, base, saved)
	if !strings.HasPrefix(refusal.WayOn, "Bring online those that did not answer, who may settle it: "+s.mirrors[2].name) {
		t.Errorf("it does not ask for the mirror first: %s", refusal.WayOn)
	}
	s.draftCut(base.Tree)
	s.cutAt(saved)
}

func TestAMirrorWhoseExtentIsAbsentIsUnreadPastItsCheckpoint(t *testing.T) {
	s := startOld(t, history.Standard)
	s.feed(s.grow(s.planted(), "saved", 7, s.witnesses...), s.mirrors[0])
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == "/log/extent" {
			w.WriteHeader(http.StatusNotFound)
		}
		return r.URL.Path == "/log/extent"
	}, s.mirrors[0])
	if refusal, _ := s.refused(findings.MissingEntries); refusal.Cuts != nil || !strings.Contains(refusal.WayOn, s.mirrors[0].name) {
		t.Errorf("it offers %+v: %v", refusal.Cuts, refusal)
	}
}

// keepAroundHole follows a cut at a head with a hole to the ruling that gives the hole up.
func (s *scene) keepAroundHole(cause findings.Cause, long round) {
	s.Helper()
	s.options.CutAt = &long.Tree
	holes, _ := s.refused(cause)
	s.options.Ruling = &ruling.Draft{GiveUp: *holes.GiveUp, ReviveUntried: true}
}

func TestACopyThatEndsInAnothersHoleLeavesTheChoiceToTheTrustees(t *testing.T) {
	s, short, long := hidingSavedEntries(t, false)
	// The first mirror's damaged copy comes as a source that the operators brought.
	disk := httptest.NewServer(httputil.NewSingleHostReverseProxy(must(url.Parse(s.mirrors[0].url))))
	t.Cleanup(disk.Close)
	s.options.Sources.Locations = []string{disk.URL}
	s.offersBoth(short, long)
	s.keepAroundHole(findings.MissingEntries, long)
	s.draftCut(long.Tree, disk.URL)
	if record := s.recover().Record; record.Head != long.Tree || len(record.Lost) != 1 || !slices.Contains(record.Abandoned, short.Tree) {
		t.Errorf("the head has %d of %d entries, and gives up %v and %v", record.Head.Size, long.Size, record.Lost, record.Abandoned)
	}
}

// offersBoth wants a refusal that offers no ruling on the longer history's hole, and a cut at either.
func (s *scene) offersBoth(short, long round) {
	s.Helper()
	refusal, _ := s.refused(findings.MissingEntries)
	if refusal.GiveUp != nil || !slices.Contains(refusal.Cuts, plain(short)) || !strings.Contains(refusal.WayOn, settle.CutName(long.Tree)) {
		s.Fatalf("it offers %+v and %v: %v", refusal.GiveUp, refusal.Cuts, refusal)
	}
}

func TestALiveMirrorsHoleCostsNeitherHistoryUnaskedWhileAnotherMirrorIsSilent(t *testing.T) {
	s, short, long := hidingSavedEntries(t, false)
	s.lose(s.mirrors[1])
	s.offersBoth(short, long)
	s.keepsWhole(short)
}

// See journal/bugs/holes-are-agreed-to-by-size.md.
func TestACheckNamesEachCopyThatEndsInAHole(t *testing.T) {
	s := startOld(t, history.Standard)
	base := s.planted()
	saved, long := s.hideSavedEntries(base, false)
	s.withoutHonestMirrors()
	// The junk parts from the saved round inside the hole.
	const inHole = 8
	junk := s.grow(s.grow(base, "saved", int(saved.Size-base.Size)-inHole), "junk", inHole)
	s.options.Sources.Locations = []string{junk.dir}
	if refusal, _ := s.refused(findings.Undecided); refusal.GiveUp != nil || !strings.Contains(refusal.WayOn, junk.dir) {
		t.Errorf("it offers %+v: %v", refusal.GiveUp, refusal)
	}
	s.keepAroundHole(findings.Undecided, long)
	for _, copied := range []round{junk, saved} {
		if warnings := s.draftCut(long.Tree, copied.dir); !strings.Contains(warnings, "may hold saved ones: "+copied.dir) {
			t.Errorf("a trustee with %s is told only: %s", copied.dir, warnings)
		}
	}
}

func TestATileThatTheReplicasLackDoesNotDiscardThoseThatTheyServe(t *testing.T) {
	s := startOld(t, history.Standard)
	saved := s.planted()
	open := s.grow(saved, "open", 900, s.witnesses...)
	s.feed(open, s.mirrors[0])
	s.options.Sources.SkipMirrors = []string{s.mirrors[1].name, s.mirrors[2].name}
	falsify(s.mirrors[0], saved.Size-2*segment.TileSize, saved.Size+2*segment.TileSize)
	s.options.Sources.Locations = []string{s.withReplica(saved.dir)}
	refusal, _ := s.refused(findings.MissingEntries)
	if offer := refusal.GiveUp; offer == nil || len(offer.Entries) != 1 || offer.Entries[0].First < saved.Size {
		t.Fatalf("a replica serves %d entries, and it offers %+v", saved.Size, offer)
	}
}
