package rehearsal

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/drill/history"
	"meridian.example/cadastre/internal/drill/machine"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/owncopy"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/verdict"
)

// Rulings says how long it takes to try one ruling after another, once an audit has run.
type Rulings struct {
	// Tried is for one that calls the victim's key stolen since the intrusion began,
	// which voids Voided changes. Withdrawn is for going back to the ruling before.
	Tried     float64 `json:"tried_s"`
	Voided    int     `json:"voided"`
	Withdrawn float64 `json:"withdrawn_s"`
}

// checkAudits refuses audits that do not go together, or whose findings were not planted.
func (o Options) checkAudits(attack string) error {
	if !(0 <= o.RulingReach && o.RulingReach <= 100) {
		return fmt.Errorf("a ruling cannot reach back %v percent of the log", o.RulingReach)
	}
	if o.AuditedAgo > 0 && (o.Scan || o.TryRuling || o.RulingReach > 0) {
		return errors.New("an audit of the past can neither scan nor try a ruling: measure those in a run of their own")
	}
	if (o.AuditedAgo > 0 || o.Scan || o.TryRuling) && attack != history.Standard {
		return fmt.Errorf("what those audits must find is known only for the %s history, and %s holds %s", history.Standard, o.Dir, attack)
	}
	return nil
}

// auditBeforehand runs the audits that the options put before the clock.
func (r *run) auditBeforehand(ctx context.Context, a *attempt) (err error) {
	if r.AuditedAgo > 0 {
		return r.auditPast(ctx, a)
	}
	var flags []string
	if r.Scan {
		flags = append(flags, "--scan")
	}
	var f *findings.Findings
	f, a.phases.Audit, err = r.timeAudit(ctx, a, flags...)
	if err != nil {
		return err
	}
	if r.Scan {
		r.checkScan(f)
	}
	if r.TryRuling {
		return r.tryRuling(ctx, a)
	}
	return nil
}

// timeAudit runs an audit from an empty cache, and returns its findings and its seconds.
func (r *run) timeAudit(ctx context.Context, a *attempt, more ...string) (*findings.Findings, float64, error) {
	if err := machine.Evict(string(r.Dir)); err != nil {
		return nil, 0, fmt.Errorf("emptying the page cache: %w", err)
	}
	start := time.Now()
	if _, err := r.cadastre(ctx, "audit", slices.Concat(a.auditFlags(), r.workerFlags, more)...); err != nil {
		return nil, 0, err
	}
	seconds := time.Since(start).Seconds()
	a.kept = keptChunks(a.dir)
	f, err := findings.Read(a.dir)
	return f, seconds, err
}

func keptChunks(dir string) map[uint64]bool {
	own, kept := owncopy.Open(filepath.Join(dir, workdir.CopyDir)), map[uint64]bool{}
	for n := range own.Size() / segment.ChunkSize {
		root, _ := own.Hash(segment.ChunkLevel, n)
		kept[n] = own.Claims(n, root)
	}
	return kept
}

// inThePast runs the witnesses and mirrors as they were so many changes before the end, until visit returns.
func (r *run) inThePast(ctx context.Context, changes uint64, visit func(past *run) error) (err error) {
	past := &run{Options: Options{Dir: history.Dir(r.scratch("past")), Log: r.Log, Binary: r.Binary, Hints: HintsTrue}, expected: r.expected, nodes: r.nodes, copiesNothing: true}
	defer func() { err = errors.Join(err, past.tearDown(), os.RemoveAll(string(past.Dir))) }()
	r.Log.Printf("setting up the registry as it was %d changes ago", changes)
	if err := r.Dir.WritePast(ctx, past.Dir, r.expected, changes); err != nil {
		return err
	}
	if err := past.setUp(ctx); err != nil {
		return err
	}
	return visit(past)
}

// auditPast audits the registry as it was AuditedAgo changes before the end.
func (r *run) auditPast(ctx context.Context, a *attempt) error {
	return r.inThePast(ctx, r.AuditedAgo, func(past *run) error {
		then := &attempt{dir: a.dir, trust: past.cluster.Trust, sources: []string{past.Dir.Copy(history.Name("replica", 0))}}
		f, seconds, err := past.timeAudit(ctx, then)
		if err != nil {
			return err
		}
		a.phases.Audit, a.audited, a.kept = seconds, r.headInThePast(f), then.kept
		return nil
	})
}

// headInThePast returns how many entries an earlier audit saw.
func (r *run) headInThePast(f *findings.Findings) uint64 {
	r.expect(f.Basis == findings.Live && f.Refusal == nil, "the earlier audit did not end on the witnesses' word: %v", f.Refusal)
	return f.Head.Size
}

// checkScan checks that every seal was looked at, and that they are false from the first forgery on.
func (r *run) checkScan(f *findings.Findings) {
	r.expect(f.Seals.Checked == r.expected.Head, "the scan checked the seals of %d entries, of %d", f.Seals.Checked.Size, r.expected.Head.Size)
	r.expect(len(f.Seals.False) == 1, "the scan found %d stretches of false seals, and there is one", len(f.Seals.False))
	forgery := r.forgery()
	for _, stretch := range f.Seals.False {
		inItsBatch := forgery < stretch.First && stretch.First <= forgery+history.LongestBatch
		r.expect(inItsBatch, "the seals were found false from entry %d on, and the first forgery is entry %d", stretch.First, forgery)
	}
	for _, s := range f.Sources {
		r.expect(!s.Unchecked, "the scan left some of %s unchecked", s.Name)
	}
}

// forgery is the index at which the intrusion began.
func (r *run) forgery() uint64 {
	i := slices.IndexFunc(r.expected.Verdicts, func(v verdict.Verdict) bool { return v.Fault == rules.NoAuthority })
	return r.expected.Verdicts[i].Index
}

// reach is the index that RulingReach stands for.
func (r *run) reach() uint64 { return uint64(float64(r.expected.Head.Size) * (1 - r.RulingReach/100)) }

// firstRuling is the planted one. RulingReach adds the theft of the log's key, which signs no change: the
// recovery then replays with and without the ruling from there, and must still give the planted verdicts.
func (r *run) firstRuling() rules.Ruling {
	ruling := r.expected.Ruling
	if r.RulingReach > 0 && !r.TryRuling {
		ruling.Stolen = append(slices.Clip(ruling.Stolen), rules.Theft{Key: r.expected.Key(history.LogKey).Public(), From: r.reach()})
	}
	return ruling
}

// tryRuling times a ruling that reaches back to the intrusion, and then its withdrawal.
// The recovery goes on from the latter, so its state is checked too.
func (r *run) tryRuling(ctx context.Context, a *attempt) error {
	theft := rules.Theft{Key: r.expected.Key(history.VictimKey).Public(), From: r.forgery()}
	if r.RulingReach > 0 {
		theft.From = r.reach()
	}
	if theft.From < r.forgery() {
		return fmt.Errorf("what a ruling voids is known only from entry %d on, where the intrusion began: give a shorter --ruling-reach", r.forgery())
	}
	voided, err := r.voidedBy(ctx, theft)
	if err != nil {
		return err
	}
	tried := &attempt{dir: a.dir, trust: a.trust, sources: a.sources}
	if err := tried.rule(a.dir+".tried.json", rules.Ruling{Stolen: []rules.Theft{theft}}); err != nil {
		return err
	}
	rulings := &Rulings{Voided: len(voided)}
	r.result.Rulings = rulings
	var f *findings.Findings
	f, rulings.Tried, err = r.timeAudit(ctx, tried)
	if err != nil {
		return err
	}
	planted := slices.Concat(r.expected.Verdicts, voided)
	slices.SortFunc(planted, func(a, b verdict.Verdict) int { return cmp.Compare(a.Index, b.Index) })
	for _, line := range history.CompareVerdicts(planted, f.Verdicts()) {
		r.wrong = append(r.wrong, "under the ruling that was tried, "+line)
	}
	f, rulings.Withdrawn, err = r.timeAudit(ctx, a, "--take-back", new(ruling.DraftOf(rules.Ruling{Stolen: []rules.Theft{theft}})).Items()[0].Name)
	if err != nil {
		return err
	}
	for _, line := range history.CompareVerdicts(r.expected.Verdicts, f.Verdicts()) {
		r.wrong = append(r.wrong, "after the ruling was withdrawn, "+line)
	}
	return nil
}

// voidedBy finds what the victim's key signed since a theft, by reading a true copy.
// Nothing in the standard intrusion relies on any of that.
func (r *run) voidedBy(ctx context.Context, theft rules.Theft) (voided verdict.List, err error) {
	c, err := archive.OpenCopy(ctx, r.Dir.Copy(history.Name("mirror", 0)), nil)
	if err != nil {
		return nil, err
	}
	var buf segment.Buffer
	for first := theft.From; first < r.expected.Head.Size; {
		end := min(r.expected.Head.Size, first-first%segment.ChunkSize+segment.ChunkSize)
		entries, err := c.Log.Read(first, int(end-first), &buf)
		if err != nil {
			return nil, err
		}
		for i, b := range entries {
			if !bytes.Contains(b, theft.Key[:]) {
				continue
			}
			change, err := entry.ParseChange(b)
			if err == nil && change.Signatures[0].Key == theft.Key {
				voided = append(voided, verdict.Verdict{Index: first + uint64(i), ID: change.ID(), Class: verdict.Voided, Fault: rules.Voided})
			}
		}
		first = end
	}
	return voided, nil
}
