package audit

import (
	"cmp"
	"context"
	"maps"
	"path/filepath"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/ruling"
	"meridian.example/cadastre/internal/incident/settle"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/replay"
)

// seenBy returns, for each chunk of the head, a Unix time by which an honest witness had cosigned it, or 0.
// A transfer that expires later cannot have lapsed, which clears nearly all of them before the replay starts.
func seenBy(ctx context.Context, witnesses *snapshots.Set, head *stitch.Tree) []int64 {
	book := witnesses.Enough(ctx) // A transfer that more would have cleared is only dated later.
	seen := make([]int64, head.Chunks())
	for chunk := range seen {
		last := min(uint64(chunk+1)*replay.ChunkSize, head.Size()) - 1
		seen[chunk] = max(0, book.Around(last).SeenBy().Unix())
	}
	return seen
}

// AskForClocks starts to bring the snapshots in Dir up to date, for the next audit. It works until ctx ends.
func (a *Auditor) AskForClocks(ctx context.Context) {
	a.clocks = snapshots.AskAhead(ctx, a.Client, a.Chain, filepath.Join(a.Dir, workdir.DatesDir))
}

// FixDates turns a draft's times into indexes while the registry still runs, and keeps them in Dir.
// A recovery calls it before its fence, so that no date can refuse or hold it up once writes have stopped.
func (a *Auditor) FixDates(ctx context.Context, draft *ruling.Draft) error {
	if draft.IsDated(a.Dir, a.Chain.Current()) {
		return nil
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	search := a.Search()
	s, err := search.Settle(ctx, search.AskLive(ctx))
	if err != nil || !s.HasHistory() { // with no history there is nothing to date, and the audit will say so
		return err
	}
	_, err = draft.Dates(ctx, search.Snapshots(s.Heard, s.Head.Tree), s.Head.Tree.Size())
	return err
}

// DateCauses is AddAccount, and meanwhile lists the routes and delegations that a recovery undoes.
func (r *Result) DateCauses(ctx context.Context) {
	var beside sync.WaitGroup
	if r.Replay != nil {
		beside.Go(func() { r.addRouting(ctx) })
	}
	r.AddAccount(ctx)
	beside.Wait()
}

// AddAccount adds what people ask first: whose the keys are, and when, by the witnesses,
// the chief root causes and every other entry were logged. It is apart from
// Examine because a recovery need not wait for it.
func (r *Result) AddAccount(ctx context.Context) {
	if r.Replay == nil {
		return
	}
	chain := r.witnesses.Chain
	r.Findings.Trust = string(chain.Marshal())
	r.Findings.AddPeople(chain, r.Replay.State, r.certified)
	r.Findings.AddHarms(r.Replay, r.certified, findings.LatestRecoverySize(chain), r.Head.Tree.NewReader().Entry)
	book := hearForCalendar(ctx, r.witnesses, r.Heard.Fenced)
	r.Findings.Calendar = book.Calendar(r.Head.Tree.Size())
	const chief = 8
	roots, _ := r.Findings.RootCauses()
	dated := slices.Clone(roots[:min(len(roots), chief)])
	if roots = slices.DeleteFunc(roots, r.Findings.Told); len(roots) > 0 {
		inOrder := func(a, b *findings.Change) int { return cmp.Compare(a.Index, b.Index) }
		dated = append(dated, slices.MinFunc(roots, inOrder), slices.MaxFunc(roots, inOrder))
	}
	for _, c := range dated {
		c.When = book.Around(c.Index).Enclosing()
	}
}

// Account returns the findings as AddAccount would leave them, and changes nothing of r, from which another audit may be going on.
// It reads entries through s, which is r's head, since r's own sources may have been closed.
func (r *Result) Account(ctx context.Context, s *settle.Standing) *findings.Findings {
	apart, f := *r, *r.Findings
	f.Quarantine, f.Marks, f.Holders = slices.Clone(f.Quarantine), slices.Clone(f.Marks), maps.Clone(f.Holders)
	apart.Standing, apart.Findings = s, &f
	apart.AddAccount(ctx)
	return &f
}

// hearForCalendar waits for the quorum that a period's start takes. While writes are stopped, that is not worth a wait.
func hearForCalendar(ctx context.Context, witnesses *snapshots.Set, fenced bool) snapshots.Heard {
	if fenced {
		return witnesses.Most(ctx)
	}
	return witnesses.Quorum(ctx)
}
