package recovery_test

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/trust"
)

// atOneMirror has a round witnessed that only the first mirror gets, and that may fill the log's chunk.
func atOneMirror(t *testing.T, acrossAChunk bool) (*scene, round) {
	s := startOld(t, history.Standard)
	n := 7
	if acrossAChunk {
		n += int(segment.ChunkSize - s.Head.Size%segment.ChunkSize)
	}
	open := s.grow(s.planted(), "open", n, s.witnesses...)
	s.feed(open, s.mirrors[0])
	s.options.Sources.Locations = nil
	return s, open
}

func (s *scene) wantHead(want round) {
	s.Helper()
	if record := s.recover().Record; record.Head != want.Tree || record.GivesUp() {
		s.Fatalf("the head has %d of %d entries, and gives up %v", record.Head.Size, want.Size, record.Lost)
	}
}

func TestASignedRecordOutlivesTheOneMirrorThatHadItsLastRound(t *testing.T) {
	for name, acrossAChunk := range map[string]bool{"in the tail": false, "across a chunk": true} {
		t.Run(name, func(t *testing.T) {
			s, open := atOneMirror(t, acrossAChunk)
			s.options.Signatures.AtHand = nil
			s.signApart(s.waiting(recovery.FenceFile, 0), 0, 1, 2)
			s.signApart(s.waiting(recovery.RecordFile, 0), 0, 1, 2)
			setDown(true, s.mirrors[0])
			s.wantHead(open)
			if _, err := os.Stat(s.file("unsaved")); err == nil {
				t.Error("the copy is left, though the mirrors have it now")
			}
		})
	}
}

func TestAnOpeningOutlivesTheOneMirrorThatHadItsLastWholeChunk(t *testing.T) {
	s, open := atOneMirror(t, true)
	failAfterRollCall(s.mirrors[1:]...)
	patience := s.options.Patience
	s.options.Patience = 3 * time.Second
	_, _ = s.refused(findings.NoQuorum) // once the witnesses have been shown the record
	setDown(true, s.mirrors[0])
	setDown(false, s.mirrors[1:]...)
	s.options.Patience = patience
	s.wantHead(open)
}

func TestTheReplicasSupplyTheHeadOfARecordThatNeverOpened(t *testing.T) {
	s := startOld(t, history.Standard)
	open := s.grow(s.planted(), "open", 7, s.witnesses...)
	s.options.Sources.Locations = []string{open.dir}
	_, chains := s.twoRecords()
	s.teach(chains[0], s.witnesses...)
	s.chain = chains[0]
	s.options = s.attempt("third")
	s.bringReplica(open.dir)
	s.wantHead(open)
}

// hidingSavedEntries has a round saved, whose note the mirrors may not get, and a longer one witnessed that
// only the first mirror has. That mirror falsifies the tile in which the saved one ends, and its hashes.
func hidingSavedEntries(t *testing.T, withNote bool) (s *scene, saved, open round) {
	s = startOld(t, history.Standard)
	saved, open = s.hideSavedEntries(s.planted(), withNote)
	return s, saved, open
}

func (s *scene) hideSavedEntries(base round, withNote bool) (saved, open round) {
	bare := func(r round) round {
		return round{r.dir, must(s.chain.Current().Signer(s.Key("log"))).Sign(r.Tree)}
	}
	saved = s.grow(base, "saved", int(segment.TileSize-base.Size%segment.TileSize)+16, s.witnesses...)
	if withNote {
		s.feed(saved, s.mirrors[1:]...)
	} else {
		s.feed(bare(saved), s.mirrors[1:]...)
	}
	open = s.grow(saved, "open", 700, s.witnesses...)
	s.feed(bare(open), s.mirrors[0])
	hideTile(s.mirrors[0], saved.Size)
	return saved, open
}

// hideTile has a mirror falsify the entries of the tile with an index in it, and their hashes.
func hideTile(mirror *node, index uint64) {
	leaf := merkle.Leaf([]byte("x"))
	tile := fmt.Sprintf("/%03d", index/segment.TileSize)
	lies := map[string][]byte{"/log/tile/entries" + tile: []byte("\x00\x01x"), "/log/tile/0" + tile: leaf[:]}
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		lie := lies[r.URL.Path]
		if lie != nil {
			_, _ = w.Write(bytes.Repeat(lie, segment.TileSize))
		}
		return lie != nil
	}, mirror)
}

func TestAMirrorThatHidesWhereTheSavedLogEndsCostsNoSavedEntry(t *testing.T) {
	s, saved, open := hidingSavedEntries(t, false)
	// The honest mirrors answer the fence after the witnesses have settled a head.
	intercept(func(_ *node, _ http.ResponseWriter, r *http.Request) bool {
		return strings.HasSuffix(r.URL.Path, "/fence") && !sleep.For(r.Context(), 2*time.Second)
	}, s.mirrors[1:]...)
	s.offersBoth(saved, open)
	s.draftCut(saved.Tree)
	s.keepsWhole(saved)
}

func TestAMirrorThatHidesWhereTheSavedLogEndsIsMadeGoodByAReplica(t *testing.T) {
	s, _, open := hidingSavedEntries(t, true)
	s.bringReplica(open.dir)
	s.wantHead(open)
}

func TestCheckRefusesToGiveUpEntriesThatASilentMirrorMayHaveSaved(t *testing.T) {
	s, _, _ := hidingSavedEntries(t, false)
	s.withoutHonestMirrors()
	refusal, _ := s.refused(findings.MissingEntries)
	s.options.Ruling = &ruling.Draft{GiveUp: *refusal.GiveUp}
	s.draft()
	setDown(false, s.mirrors[1:]...)
	if faults := s.faultsOf(unedited); len(faults.Wrong) != 1 || !strings.Contains(faults.Wrong[0], "may lose saved updates") {
		t.Errorf("the check finds: %q", faults.Wrong)
	}
}

func TestHonestMirrorsThatAreLedDownLongerBranchesCostNoSavedEntry(t *testing.T) {
	s, saved, _ := hidingSavedEntries(t, true)
	s.feed(s.grow(saved, "elsewhere", 800), s.mirrors[1:]...)
	_ = s.offered(findings.MissingEntries, plain(saved))
	s.keepsWhole(saved)
}

// keepsWhole wants a cut to keep just the saved round, and all of it.
func (s *scene) keepsWhole(saved round) {
	s.Helper()
	setDown(false, s.mirrors...) // to open the epoch
	if record := s.cutAt(saved); len(record.Lost) > 0 {
		s.Errorf("the record gives up %v", record.Lost)
	}
}

// withoutHonestMirrors has the mirrors that hold the saved round down and skipped.
func (s *scene) withoutHonestMirrors() {
	failAfterRollCall(s.mirrors[1:]...)
	s.options.Sources.SkipMirrors = []string{s.mirrors[1].name, s.mirrors[2].name}
}

func TestASavedRoundThatOnlyOneHonestMirrorHasIsKept(t *testing.T) {
	s, saved, open := hidingSavedEntries(t, false)
	s.lose(s.mirrors[2])
	s.offersBoth(saved, open) // For all that is known, the silent mirror saved the longer round.
	s.keepsWhole(saved)
}

func TestASavedRoundThatOnlyADiskHasIsKept(t *testing.T) {
	s, saved, _ := hidingSavedEntries(t, false)
	s.withoutHonestMirrors()
	s.options.Sources.Locations = append(s.options.Sources.Locations, saved.dir)
	if refusal, _ := s.refused(findings.MissingEntries); refusal.GiveUp != nil || !strings.Contains(refusal.WayOn, saved.dir) {
		t.Errorf("it offers %+v: %v", refusal.GiveUp, refusal)
	}
	s.keepsWhole(saved)
}

func TestADraftThatGivesUpSavedEntriesIsDroppedOnceTheirMirrorIsBack(t *testing.T) {
	s, saved, open := hidingSavedEntries(t, false)
	s.withoutHonestMirrors()
	refusal, _ := s.refused(findings.MissingEntries)
	s.options.Ruling = &ruling.Draft{GiveUp: *refusal.GiveUp, ReviveUntried: true}
	trustees := s.options.Signatures.AtHand
	s.draft()
	setDown(false, s.mirrors[1:]...)
	s.options.Sources.SkipMirrors, s.options.Signatures.AtHand = nil, trustees
	s.offersBoth(saved, open)
	s.keepsWhole(saved)
}

func TestNoRulingIsOfferedAgainstEntriesSavedBeforeAnEpochThatNeverOpened(t *testing.T) {
	s, saved, open := hidingSavedEntries(t, true)
	approve := func(statement trust.Statement) {
		for _, trustee := range s.options.Signatures.AtHand {
			statement.Sign(trustee.Key)
		}
	}
	order := s.chain.Current().Fence("upkeep")
	approve(order)
	fencing := cosigners.Fence(s.Context(), s.options.Client, s.chain, order, nil)
	fencing.Hear(true)
	upkeep := s.chain.Current().Draft(trust.Upkeep, open.Tree, order, fencing.Answers())
	upkeep.Config.LogKey = s.Key("upkeep log").Public()
	approve(upkeep)
	s.chain = must(s.chain.Extend(upkeep))
	s.teach(s.chain, s.witnesses...)
	s.options = s.attempt("recovery")
	s.options.Sources.Locations = nil
	refusal, f := s.refused(findings.MissingEntries)
	if refusal.GiveUp != nil {
		t.Errorf("it offers %+v", refusal.GiveUp)
	}
	s.options.Ruling = &ruling.Draft{GiveUp: findings.GiveUp{Entries: f.Missing}, ReviveUntried: true}
	refusal, _ = s.refused(findings.MissingEntries) // A ruling is not enough.
	if advice := "cut at " + settle.CutName(open.Tree); !strings.Contains(refusal.WayOn, advice) {
		t.Errorf("it does not advise %s: %s", advice, refusal.WayOn)
	}
	if warnings := s.draftCut(open.Tree); !strings.Contains(warnings, fmt.Sprintf("(%d entries)", saved.Size)) {
		t.Errorf("a trustee is told only: %s", warnings)
	}
}

func TestARefusalAsksForTheReplicasForSavedEntriesToo(t *testing.T) {
	s := startOld(t, history.Standard)
	saved := s.planted()
	s.options.Sources.Locations = nil
	s.options.Sources.SkipMirrors = []string{s.mirrors[1].name, s.mirrors[2].name}
	hidden := fmt.Sprintf("/log/tile/entries/%03d", saved.Size/segment.TileSize-2)
	intercept(func(_ *node, w http.ResponseWriter, r *http.Request) bool {
		if r.URL.Path == hidden {
			_, _ = w.Write(bytes.Repeat([]byte("\x00\x01x"), segment.TileSize))
		}
		return r.URL.Path == hidden
	}, s.mirrors[0])
	s.bringReplica(saved.dir)
	s.wantHead(saved)
}

// draftApart has the trustees sign the fence apart, and returns the draft that follows.
func (s *scene) draftApart() []byte {
	s.options.Signatures.AtHand = nil
	s.signApart(s.waiting(recovery.FenceFile, 0), 0, 1, 2)
	return s.waiting(recovery.RecordFile, 0)
}

func TestACopyOfAHeadsEndOutlivesLaterDrafts(t *testing.T) {
	s, open := atOneMirror(t, false)
	trustees := s.options.Signatures.AtHand
	s.draftApart()
	setDown(true, s.mirrors[0])
	s.options.Sources.SkipMirrors = []string{s.mirrors[0].name}
	s.options.Ruling = &ruling.Draft{Stolen: []ruling.DraftTheft{{Key: s.Key("any").Public(), From: &open.Size, Unused: true}}}
	s.options.Signatures.AtHand = trustees
	s.wantHead(open)
}

func TestADraftOfAnEarlierReleaseGetsACopyOfItsHeadsEnd(t *testing.T) {
	s, open := atOneMirror(t, false)
	s.draftApart()
	s.check(errors.Join(os.RemoveAll(s.file("unsaved")), os.Remove(must(filepath.Glob(s.file("drafts/*.decided")))[0])))
	s.signApart(s.waiting(recovery.RecordFile, 0), 0, 1, 2)
	setDown(true, s.mirrors[0])
	s.wantHead(open)
}

func TestTheCopyOfAHeadsEndStaysUntilTheDocumentsAreChecked(t *testing.T) {
	s, _ := atOneMirror(t, true)
	s.signApart(s.draftApart(), 0, 1, 2)
	setDown(true, s.mirrors[0])
	s.onLog(func(line string) {
		if _, err := os.Stat(s.file("unsaved")); err != nil && strings.Contains(line, "documents") {
			t.Errorf("the copy is gone at %q", line)
		}
	})
	s.recover()
}
