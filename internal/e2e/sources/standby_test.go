package sources

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"meridian.example/cadastre/internal/base/progress"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/audit"
	"meridian.example/cadastre/internal/incident/ceremony"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/recheck"
	"meridian.example/cadastre/internal/incident/recovery"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/testenv"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// A standby is a recovery that reads a log of two chunks before its fence. The trustees sign apart.
type standby struct {
	*registry
	options recovery.Options
	node    *liar
	first   rules.Void
	// atFence is called just before the fence is sent, and atRecord just before the record is signed.
	atFence, atRecord func()
	// seedBegun is sent to when all that needs no signature has been written.
	seedBegun chan struct{}
	// ranOutOfTime is set if the recovery said that it went to its fence without asking about every chunk.
	ranOutOfTime atomic.Bool
}

func standBy(t *testing.T) *standby {
	testenv.Slow(t)
	s := &standby{atFence: func() {}, atRecord: func() {}, seedBegun: make(chan struct{}, 8)}
	s.registry, s.node, s.first = fourTiles(t, 2*segment.ChunkSize+10, "registrar-1") // Keep covers no change that no audit has listed
	s.node.behave(true, never)
	s.options = recovery.Options{Setup: s.auditor(from(s.node.url)).Setup, LogKey: key("log-2"), Pool: setup("registrar-2"), Await: s.sign}
	s.options.Log = progress.New(s)
	return s
}

func (s *standby) Write(line []byte) (int, error) {
	if strings.Contains(string(line), "writes stop now") {
		s.atFence()
	}
	if strings.Contains(string(line), "lacks only the signed record") {
		s.seedBegun <- struct{}{}
	}
	if strings.Contains(string(line), "there was no time to ask") {
		s.ranOutOfTime.Store(true)
	}
	return len(line), nil
}

func (s *standby) trustees() (all ceremony.Signatures) {
	for i := range 3 {
		name := "trustee-" + strconv.Itoa(i)
		all.AtHand = append(all.AtHand, ceremony.Trustee{Key: key(name), Ledger: filepath.Join(s.ledgers, name)})
	}
	return all
}

func (s *standby) sign(o *recovery.Outcome, w *ceremony.Waiting, meanwhile func()) *ceremony.Signatures {
	if meanwhile(); o.Record != nil {
		s.atRecord()
	}
	ok(s.trustees().Gather(w.Statement(), s.chain, w.File, w.Trust))
	return new(ceremony.Signatures)
}

// onDisk makes a directory the only source, and returns it.
func (s *standby) onDisk() string {
	a := must(archive.Open(s.copy(), archive.Options{}))
	ok(errors.Join(a.Log.Seal(), a.Close()))
	s.options.Sources = from(a.Dir)
	return a.Dir
}

func (s *standby) ownCopy() string { return filepath.Join(s.dir, workdir.CopyDir) }

// zeroOldEntries zeroes an archive's first chunk, and leaves the hashes that it claims.
func (s *standby) zeroOldEntries(dir string) {
	s.damageFirstChunk(dir, func(blocks []byte) { clear(blocks) })
}

func (s *standby) zeroAFewOldEntries(dir string) {
	s.damageFirstChunk(dir, func(blocks []byte) { clear(blocks[len(blocks)/2:][:64]) })
}

func (s *standby) damageFirstChunk(dir string, damage func(blocks []byte)) {
	var p segment.Packed
	root := merkle.RootOf(s.log[:segment.ChunkSize], 0, nil)
	ok(segment.NewDir(archive.LogDir(dir)).Pack(0, root, &p))
	path := filepath.Join(archive.LogDir(dir), "000000.seg")
	file := must(os.ReadFile(path))
	damage(file[bytes.Index(file, p.Blocks):][:len(p.Blocks)])
	ok(os.WriteFile(path, file, 0o644))
}

// wantWholeRecovery also has a new replica fill its archive from the seed.
func (s *standby) wantWholeRecovery() *recovery.Outcome {
	s.Helper()
	o := must(recovery.Run(s.Context(), s.options))
	s.wantFreshRoots(&audit.Result{Findings: must(findings.Read(s.dir))})
	if len(o.Record.Lost) > 0 || o.Record.Head.Size != uint64(len(s.log)) {
		s.Fatalf("the record has %d of %d entries, and gives up %v", o.Record.Head.Size, len(s.log), o.Record.Lost)
	}
	s.wantReplicaToFill()
	return o
}

// wantReplicaToFill returns the directory of a new replica that has completed its archive from the seed.
func (s *standby) wantReplicaToFill() string {
	s.Helper()
	dir := filepath.Join(s.TempDir(), "replica")
	ok(archive.Clone(filepath.Join(s.dir, workdir.SeedDir), dir))
	replica := must(archive.Open(dir, archive.Options{Logger: slog.New(slog.DiscardHandler)}))
	defer replica.Close()
	var filling sync.WaitGroup
	defer filling.Wait()
	ctx, cancel := context.WithTimeout(s.Context(), 3*time.Minute)
	defer cancel()
	filling.Go(func() { replica.Maintain(ctx) })
	for !replica.Complete() {
		if !sleep.For(ctx, 10*time.Millisecond) {
			s.Fatal("a new replica cannot complete its archive")
		}
	}
	return dir
}

func (s *standby) wantRefusalBeforeSigning() {
	s.Helper()
	o, err := recovery.Run(s.Context(), s.options)
	if refusal, _ := errors.AsType[*findings.Refusal](err); refusal == nil || refusal.Cause != findings.MissingEntries || o.Record != nil {
		s.Fatalf("want no record, and a refusal for missing entries: %v", err)
	}
}

func TestTheOwnCopyOutlivesANodeThatIsDamagedAtTheFence(t *testing.T) {
	s := standBy(t)
	s.atFence = func() { s.node.behave(false, only(2)) }
	s.wantWholeRecovery()
}

func TestTheOwnCopyOutlivesADirectoryThatIsDamagedAtTheFence(t *testing.T) {
	s := standBy(t)
	disk := s.onDisk()
	earlier := s.auditor(from(disk)) // which copies nothing
	must(earlier.Run(t.Context()))
	s.atFence = func() { s.zeroOldEntries(disk) }
	s.wantWholeRecovery()
}

func TestWhatTheOwnCopyLacksIsHashedAgainAfterTheFence(t *testing.T) {
	s := standBy(t)
	s.atFence = func() {
		s.node.behave(false, only(2))
		ok(os.RemoveAll(s.ownCopy()))
	}
	s.wantRefusalBeforeSigning()
}

func TestWithTheTrusteesAtHandADirectoryIsCopiedOrElseReadAgainAfterTheFence(t *testing.T) {
	for name, copied := range map[string]bool{"copied": true, "not copied": false} {
		t.Run(name, func(t *testing.T) {
			s := standBy(t)
			late := s.addTile()
			disk := s.onDisk()
			s.options.Signatures, s.options.Ruling = s.trustees(), new(ruling.DraftOf(rules.Ruling{Void: []rules.Void{late}}))
			s.atFence = func() {
				if s.zeroOldEntries(disk); !copied {
					ok(os.RemoveAll(s.ownCopy()))
				}
			}
			if copied {
				s.wantWholeRecovery()
			} else {
				s.wantRefusalBeforeSigning()
			}
		})
	}
}

func TestADamagedOwnCopyIsMendedOnceWritesResume(t *testing.T) {
	s := standBy(t)
	s.atFence = func() { s.zeroOldEntries(s.ownCopy()) }
	must(recovery.Run(t.Context(), s.options))
	s.node.behave(false, func(_, _ int) bool { return true })
	s.wantWholeRecovery()
}

func TestEntriesThatTheOwnCopyLosesWithEverySourceAreReported(t *testing.T) {
	for _, how := range []string{"zeroed", "removed"} {
		t.Run(how, func(t *testing.T) {
			s := standBy(t)
			spare, disk := s.onDisk(), s.onDisk()
			s.atRecord = func() {
				if s.zeroOldEntries(disk); how == "zeroed" {
					s.zeroOldEntries(s.ownCopy())
				} else {
					ok(os.RemoveAll(s.ownCopy()))
				}
			}
			for range 2 {
				o, err := recovery.Run(t.Context(), s.options)
				if o.Verified == nil || err == nil || !strings.Contains(err.Error(), "no replica can complete its archive") {
					t.Fatalf("want an open epoch, and the loss reported: %v", err)
				}
			}
			s.options.Sources = from(spare)
			s.wantWholeRecovery()
		})
	}
}

func TestAHoleThatIsFilledAtTheFenceIsReplayed(t *testing.T) {
	s := standBy(t)
	s.node.behave(false, only(2))
	s.atFence = func() { s.node.behave(true, never) }
	s.wantWholeRecovery()
}

func TestEntriesThatComeJustBeforeTheFenceAreReplayed(t *testing.T) {
	s := standBy(t)
	s.atFence = func() {
		s.addTile()
		s.hold(s.node)
	}
	if o := s.wantWholeRecovery(); o.Findings.Resumed != 2*segment.ChunkSize+10 {
		t.Errorf("after the fence it went on from entry %d", o.Findings.Resumed)
	}
}

func TestARulingThatChangesWhileTheFenceWaitsIsReplayed(t *testing.T) {
	s := standBy(t)
	s.options.Await = func(_ *recovery.Outcome, _ *ceremony.Waiting, meanwhile func()) *ceremony.Signatures {
		meanwhile()
		return nil
	}
	if _, err := recovery.Run(t.Context(), s.options); !errors.As(err, new(*ceremony.Waiting)) {
		t.Fatal(err)
	}
	s.options.Await, s.options.Ruling = s.sign, new(ruling.DraftOf(rules.Ruling{Void: []rules.Void{s.first}}))
	if o := s.wantWholeRecovery(); !slices.Contains(o.Record.Ruling.Void, s.first) {
		t.Errorf("the record voids %v", o.Record.Ruling.Void)
	}
}

func TestTheLastSignatureLeadsToNoFurtherAudit(t *testing.T) {
	s := standBy(t)
	var drafted *findings.Findings
	s.options.Await = func(o *recovery.Outcome, w *ceremony.Waiting, meanwhile func()) *ceremony.Signatures {
		drafted = o.Findings
		return s.sign(o, w, meanwhile)
	}
	if o := s.wantWholeRecovery(); drafted == nil || o.Findings != drafted {
		t.Error("the record was audited again once it was signed")
	}
}

// rot flips bits in the last two thirds of a file, and leaves its size and its time.
func rot(path string) {
	info, file := must(os.Stat(path)), must(os.ReadFile(path))
	for i := len(file) / 3; i < len(file); i += 61 {
		file[i] ^= 4
	}
	ok(errors.Join(os.WriteFile(path, file, 0o644), os.Chtimes(path, info.ModTime(), info.ModTime())))
}

func TestASeedThatRotsWhileTheRecordWaitsIsWrittenAgain(t *testing.T) {
	for name, file := range map[string]string{"verdicts": archive.QuarantinePath(""), "stitched chunk": filepath.Join(archive.LogDir(""), "000000.seg")} {
		t.Run(name, func(t *testing.T) {
			s := standBy(t)
			disk := s.onDisk()
			s.zeroAFewOldEntries(disk)
			s.node.behave(false, only(2))
			s.options.Sources, s.options.Ruling = from(disk, s.node.url), new(ruling.DraftOf(rules.Ruling{Void: []rules.Void{s.first}}))
			s.atRecord = func() {
				<-s.seedBegun
				rot(filepath.Join(s.dir, "seed.partial", file))
			}
			o := s.wantWholeRecovery()
			verdicts := must(archive.OpenQuarantine(archive.QuarantinePath(filepath.Join(s.dir, workdir.SeedDir))))
			defer verdicts.Close()
			if root, _, err := verdict.ReadRoot(verdicts); err != nil || root != o.Record.QuarantineRoot {
				t.Errorf("the seed's verdicts are not the record's: %v", err)
			}
			if !owncopy.Open(filepath.Join(s.dir, workdir.SeedDir)).Holds(stitch.Span{End: segment.ChunkSize}, merkle.RootOf(s.log[:segment.ChunkSize], 0, nil)) {
				t.Error("the seed lacks the chunk that no source holds whole")
			}
		})
	}
}

func TestProgressThatRotsWhileTheFenceWaitsIsWorkedOutAgain(t *testing.T) {
	s := standBy(t)
	for i := range 2000 { // a small state is read whole as it is loaded
		s.enrol("MEMBER" + strconv.Itoa(i))
	}
	s.addTile()
	s.hold(s.node)
	must(new(s.auditor(from(s.node.url))).Run(t.Context()))
	s.options.Await = func(o *recovery.Outcome, w *ceremony.Waiting, meanwhile func()) *ceremony.Signatures {
		more := s.sign(o, w, meanwhile)
		if o.Record == nil {
			rot(filepath.Join(s.dir, workdir.ProgressFile))
			s.addTile()
			s.hold(s.node)
		}
		return more
	}
	s.wantWholeRecovery()
}

func TestAChunkThatIsPiecedTogetherOnceWritesResumeIsKept(t *testing.T) {
	s := standBy(t)
	s.atRecord = func() {
		s.node.behave(false, only(2))
		s.zeroAFewOldEntries(s.ownCopy())
	}
	must(recovery.Run(t.Context(), s.options))
	if !owncopy.Open(s.ownCopy()).Holds(stitch.Span{End: segment.ChunkSize}, merkle.RootOf(s.log[:segment.ChunkSize], 0, nil)) {
		t.Error("no copy holds the first chunk whole")
	}
}

// serveRotten has the node serve an archive in which one old block is damaged. Like any honest node, it refuses those tiles.
func (s *standby) serveRotten() {
	disk := s.onDisk()
	s.damageFirstChunk(disk, func(blocks []byte) { clear(blocks[400:700]) })
	a := must(archive.Open(disk, archive.Options{Logger: slog.New(slog.DiscardHandler)}))
	s.Cleanup(func() { ok(a.Close()) })
	s.node.mu.Lock()
	defer s.node.mu.Unlock()
	s.node.archive, s.options.Sources = a.Handler(nil), from(s.node.url)
}

func (s *standby) seedHoldsFirstChunk(name string) bool {
	return owncopy.Open(filepath.Join(s.dir, name)).Holds(stitch.Span{End: segment.ChunkSize}, merkle.RootOf(s.log[:segment.ChunkSize], 0, nil))
}

func TestWhatOnlyTheOwnCopyHoldsIsReportedAndIsInTheSeedFromTheStart(t *testing.T) {
	s := standBy(t)
	a := s.auditor(from(s.node.url))
	a.Purpose = audit.ForOperator
	must(a.Run(t.Context()))
	s.serveRotten()
	beside := s.auditor(from(s.node.url))
	if beside.Purpose = audit.ForOldSeals; !slices.Equal(must(beside.Run(t.Context())).OnlyKept, []uint64{0}) {
		t.Error("the audit beside a monitor does not find the loss")
	}
	if source := must(a.Run(t.Context())).Findings.Sources[0]; len(source.Damaged) == 0 {
		t.Errorf("the audit says: %s", source.Describe())
	}
	s.atRecord = func() {
		if <-s.seedBegun; !s.seedHoldsFirstChunk("seed.partial") && !s.ranOutOfTime.Load() {
			t.Error("a replica would get a seed without the chunk")
		}
	}
	if must(recovery.Run(t.Context(), s.options)); !s.seedHoldsFirstChunk(workdir.SeedDir) {
		t.Error("only the own copy has the chunk")
	}
}

// The replica and the verifier are on other machines, so neither has the directory's own copy.
func TestEntriesThatEverySourceLostAfterAnAuditReachAReplicaAndAVerifier(t *testing.T) {
	s := standBy(t)
	audited := s.auditor(from(s.node.url))
	audited.Purpose = audit.ForOperator
	must(audited.Run(t.Context()))
	disk := s.onDisk()
	s.zeroOldEntries(disk)
	s.serveRotten()
	s.options.Sources = from(s.node.url, disk)
	o := must(recovery.Run(t.Context(), s.options))
	if len(o.Record.Lost) > 0 {
		t.Fatalf("the record gives up %v", o.Record.Lost)
	}
	ok(os.RemoveAll(s.ownCopy()))
	must(recheck.Recompute(t.Context(), "", nil, o.Verified, from(filepath.Join(s.dir, workdir.SeedDir), disk), nil))
	must(recheck.Recompute(t.Context(), "", nil, o.Verified, from(s.wantReplicaToFill()), nil))
}

func TestWhatTheSourcesLoseAtTheFenceIsAddedToTheSeed(t *testing.T) {
	s := standBy(t)
	s.atFence = s.serveRotten
	if must(recovery.Run(t.Context(), s.options)); !s.seedHoldsFirstChunk(workdir.SeedDir) {
		t.Fatal("only the own copy has the chunk")
	}
	if ok(os.RemoveAll(s.ownCopy())); !s.wantWholeRecovery().Earlier {
		t.Error("the seed no longer matches its checksums")
	}
}

func TestWhatAnHonestNodeHasLostCanBeGivenUp(t *testing.T) {
	s := standBy(t)
	s.serveRotten()
	_, err := recovery.Run(t.Context(), s.options)
	refusal, _ := errors.AsType[*findings.Refusal](err)
	if refusal == nil || refusal.GiveUp == nil || refusal.GiveUp.Entries[0].Len() > 2*segment.BlockSize {
		t.Fatalf("want an offer to give up the damaged entries: %v", err)
	}
	s.options.Ruling = &ruling.Draft{GiveUp: *refusal.GiveUp, ReviveUntried: true}
	if o := must(recovery.Run(t.Context(), s.options)); len(o.Record.Lost) == 0 {
		t.Error("the record gives up nothing")
	}
}

func TestTheFinalGuideNeedNotWaitForTheLastSearchOfTheSources(t *testing.T) {
	s := standBy(t)
	other := s.node.archive
	swapDisks := func(*recovery.Outcome) {
		s.node.mu.Lock()
		defer s.node.mu.Unlock()
		s.node.archive, other = other, s.node.archive
	}
	s.serveRotten()
	swapDisks(nil)
	s.options.Opened = swapDisks
	if must(recovery.Run(t.Context(), s.options)); !s.seedHoldsFirstChunk(workdir.SeedDir) {
		t.Error("the sources were not searched after the opening was told")
	}
}
