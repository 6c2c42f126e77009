package rehearsal

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"meridian.example/cadastre/bases"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/load"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/rules"
)

// BoardOptions are what the board's incident adds to a cold one.
type BoardOptions struct {
	// Sittings is how many of the latest are held. The first of them reads the whole log.
	Sittings int
	// Sitter is the trustee whose last sitting is timed.
	Sitter Means
	// Updates is how many members send each second.
	Updates int
	// Spare, if set, is a fourth trustee, who starts only when the first has vanished after the fence.
	Spare *Means
	// RulingFromStart has the ruling reach the first entry, so that no base is of use.
	RulingFromStart bool
	// BareQuorum leaves only a quorum of good witnesses. Half of those that are down are frozen, and the rest that can be spared lie.
	BareQuorum bool
}

// BoardResult is what only the board's incident measures.
type BoardResult struct {
	// Sitting is the seconds that Sitter's last one took, from an empty directory. With no sittings they are 0 and nil.
	Sitting float64      `json:"sitting_s"`
	Sitter  *PartyResult `json:"sitter,omitempty"`
	// Base is the size of the newest vouched base that the ruling does not reach, or 0. StartedAt is where each trustee's check did start.
	Base      uint64           `json:"base"`
	StartedAt []uint64         `json:"checks_started_at"`
	Updates   load.EditsResult `json:"updates"`
	// HistoryEvents is how many the bystander's and then the victim's whole history had.
	HistoryEvents []int `json:"history_events"`

	// Cache is what the mirrors made for narrow links before the clock, and SittersCache the same for the timed sitting.
	Cache        CacheResult `json:"dense_cache"`
	SittersCache CacheResult `json:"sitters_dense_cache"`

	// The faults' seconds count from the start of the clock.
	FalseReplies int64   `json:"false_replies"`
	MirrorDied   float64 `json:"mirror_died_s"`
	CheckKilled  float64 `json:"check_killed_s"`
}

// A board adds to an incident the trustees' past, a registry that is still serving, and faults.
type board struct {
	in *incident
	BoardOptions
	result *BoardResult

	serving *servingRegistry
	liar    *lyingMirror
	// sat gets the outcome of the last day's sittings, and is nil if there are none.
	sat chan error
	// struck is closed once every fault has happened.
	struck chan struct{}

	// cached has the first path of each file of the mirrors' dense caches, by name.
	cached sync.Map
	// gaveBases is when some mirrors were last started with bases, and so began their caches.
	gaveBases time.Time

	// lastSat is the size of the newest base so far.
	lastSat uint64
	// What a trustee cannot do without: the entries from the base on, the base itself, and what was logged during the incident.
	entryBytes, baseBytes uint64
	laterBytes            uint64
	logBytes              uint64
	// base is the one that they start from, or nil. The same base and entries take denseBase and denseEntries in the dense form.
	base                    *bases.Base
	denseBase, denseEntries uint64
}

func newBoard(in *incident) (*board, error) {
	b := &board{in: in, BoardOptions: *in.options.Board, result: new(BoardResult), struck: make(chan struct{})}
	in.result.BoardResult = b.result
	e := in.expected
	switch {
	case b.Sittings < 0 || e.ChangesIn(b.Sittings*daysBetweenSittings) >= e.Changes:
		return nil, fmt.Errorf("the history has no room for %d sittings, %d days apart: ask for fewer", b.Sittings, daysBetweenSittings)
	case b.Updates < 1 || b.Updates > 10_000:
		return nil, fmt.Errorf("members cannot send %d updates a second: ask for 1 to 10000", b.Updates)
	case e.OldKind || !slices.Contains([]string{history.Board, history.StolenKeys, history.Standard}, e.Attack):
		return nil, errors.New("the board's incident needs a registry that takes writes, and whose mirrors are whole: generate a history with --attack board")
	}
	if e.Attack != history.Board || b.RulingFromStart {
		// The log's key signs no change. So the ruling reaches as far back, and must still give the planted verdicts.
		theft := rules.Theft{Key: e.Key(history.LogKey).Public()}
		if !b.RulingFromStart {
			theft.From = uint64(float64(e.Head.Size) * (1 - float64(e.ChangesIn(history.OldTheftDays))/float64(e.Changes)))
		}
		e.Ruling.Stolen = append(e.Ruling.Stolen, theft)
	}
	return b, nil
}

// setUp is all that happens before the clock, and before the parties get their trust files.
func (b *board) setUp(ctx context.Context) (err error) {
	in := b.in
	if err := b.holdSittings(ctx); err != nil {
		return err
	}
	if b.result.Cache, err = b.awaitCaches(ctx, in.run); err != nil {
		return err
	}
	if b.base != nil {
		if b.denseBase, b.denseEntries, err = b.denseBytes(ctx); err != nil {
			return err
		}
	}
	// The witnesses that are down in the incident were up for the upkeep, which lists bases only once nearly all have shown that they can read that.
	down := in.witnesses(in.expected.Down)
	if err := errors.Join(in.cluster.Start(ctx, down...), in.cluster.Wait(ctx, down...)); err != nil {
		return err
	}
	if b.serving, err = in.serveAsBefore(ctx); err != nil {
		return fmt.Errorf("starting the registry as the intruder left it: %w", err)
	}
	if err := b.serving.replaceTrustee(ctx, history.TrusteeQuorum-1); err != nil {
		return fmt.Errorf("the upkeep for the new trustee: %w", err)
	}
	var err1, err2 error
	b.logBytes, err1 = in.Dir.EntryBytes(0, in.expected.Head.Size)
	b.entryBytes, err2 = in.Dir.EntryBytes(b.result.Base, in.expected.Head.Size)
	b.liar, err = in.startLyingMirror()
	return errors.Join(err, err1, err2, b.spoilWitnesses(ctx, down))
}

// needs returns the bytes that a party cannot do without, and says what they are.
func (b *board) needs(p *party) (bytes uint64, what string) {
	later := b.laterBytes
	if p == b.in.operator || b.result.Base == 0 {
		return b.logBytes + later, fmt.Sprintf("the whole log without hints, and %.1f MB of new signatures", float64(later)/1e6)
	}
	return b.baseBytes + b.entryBytes + later, fmt.Sprintf("%.1f MB of the base at entry %d, %.1f of the entries after it without hints, and %.1f of new signatures",
		float64(b.baseBytes)/1e6, b.result.Base, float64(b.entryBytes)/1e6, float64(later)/1e6)
}

func (b *board) stopEdits() { b.serving.stopEdits() }

// finish completes the result once every command has ended, and extends what was planted by the upkeep and the members' updates.
func (b *board) finish(ctx context.Context) (err error) {
	in := b.in
	edits := b.serving.awaitEdits()
	b.result.Updates, b.result.FalseReplies = load.SumUpEdits(edits, in.fenced), b.liar.replies.Load()
	for _, p := range in.signers() {
		f, err := findings.Read(p.dir())
		if err != nil {
			return err
		}
		var start uint64
		if f.Base != nil {
			start = f.Base.Size
		}
		b.result.StartedAt = append(b.result.StartedAt, start)
	}
	b.laterBytes, err = in.expectLaterEntries(ctx, edits)
	return err
}

// awaitSitting returns once the timed sitting has ended.
func (b *board) awaitSitting() error {
	if b.sat == nil {
		return nil
	}
	if err := <-b.sat; err != nil {
		return fmt.Errorf("the timed sitting: %w", err)
	}
	return nil
}
