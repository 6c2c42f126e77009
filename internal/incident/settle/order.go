package settle

import (
	"cmp"
	"context"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/sleep"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/incident/dating/snapshots"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/node/cosigners"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/provenlog/tail"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/trust"
)

// A pass is one attempt to find or prove a head.
type pass struct {
	// patient waits for every cosigner and every source. Otherwise those that are slow stay unread.
	patient bool
	effort  stitch.Effort
}

var (
	promptPass  = pass{patient: false, effort: stitch.Quick}
	patientPass = pass{patient: true, effort: stitch.Exhaustive}
	// passes are made in this order, each only if the one before did not do.
	passes = []pass{promptPass, patientPass}
)

// locations lists where a pass looks, in order: the sources that were named, what an earlier
// recovery kept of the replicas, and the mirrors. It also returns the mirrors that it leaves unread.
func (q *Search) locations(heard cosigners.Heard, p pass) (locations []string, silent []provenlog.Failure) {
	locations = slices.Clone(q.Sources.Locations)
	if openRound := filepath.Join(q.Dir, workdir.OpenRoundDir); q.Dir != "" && tail.Exists(openRound) && !slices.Contains(locations, openRound) {
		locations = append(locations, openRound)
	}
	mirrors := q.Chain.Current().Config.Mirrors
	up := heard.Up(mirrors)
	for _, m := range slices.Concat(mirrors.Members, q.unrelievedMirrors(heard)) {
		switch {
		case slices.Contains(q.Sources.SkipMirrors, m.Name) || slices.Contains(locations, m.URL):
			// The operator has decided on it.
		case m.URL == "":
			silent = append(silent, provenlog.Failure{Name: m.Name, Reason: "the trust file gives no URL for it"})
		case p.patient || slices.Contains(up, m):
			locations = append(locations, m.URL)
		default:
			silent = append(silent, provenlog.Failure{Name: m.URL, Reason: "it had not answered yet"})
		}
	}
	return locations, silent
}

// unrelievedMirrors returns those that the latest upkeep dropped, while its epoch has yet to open. The
// witnesses tell that. The new mirrors cannot: they may be down, or have lost their disks long after.
func (q *Search) unrelievedMirrors(heard cosigners.Heard) []trust.Cosigner {
	e := q.Chain.Current()
	if e.Record.Kind != trust.Upkeep {
		return nil
	}
	count := func(g trust.Group) (atHead, pastHead int) {
		for _, c := range g.Members {
			if last, answered := heard.Last[c.Name]; answered && last.Size > e.Record.Head.Size {
				pastHead++
			} else if answered {
				atHead++
			}
		}
		return atHead, pastHead
	}
	_, holding := count(e.Config.Mirrors)
	if atHead, pastHead := count(e.Config.Witnesses); pastHead >= atHead || holding >= e.Config.Mirrors.Quorum {
		return nil
	}
	return cosigners.Dropped(q.Chain, q.Chain.Epoch(e.Number-1).Config.Mirrors.Members)
}

// openCopies opens a pass's locations. It comes after the cosigners have spoken, so that live copies cover their word.
func (q *Search) openCopies(ctx context.Context, heard cosigners.Heard, p pass) *provenlog.Copies {
	locations, silent := q.locations(heard, p)
	sources := q.Sources
	sources.Locations, sources.Patient = locations, p.patient
	if q.Dir != "" && sources.OwnCopy == "" {
		sources.OwnCopy = filepath.Join(q.Dir, workdir.CopyDir)
	}
	copies := sources.Open(ctx, q.Chain)
	copies.Unopened = append(copies.Unopened, silent...)
	q.limitLoneMirror(heard, copies)
	// A refusal gives a mirror's name, which is what --skip-mirror takes.
	for i, u := range copies.Unopened {
		for _, m := range slices.Concat(q.Chain.Current().Config.Mirrors.Members, q.unrelievedMirrors(heard)) {
			if m.URL == u.Name {
				copies.Unopened[i].Name = m.Name + " at " + m.URL
			}
		}
	}
	copies.Pool.Guide(func() []stitch.Landmark {
		q.Log.Printf("the sources differ in many places: settling them between the checkpoints that the witnesses retain")
		return landmarks(ctx, q.Snapshots(heard, nil))
	})
	return copies
}

// loneMirrorTime is how long a mirror may take over reads of entries that it alone claims.
const loneMirrorTime = time.Minute

// limitLoneMirror keeps one mirror from holding up a fence, or a fenced registry, with entries that no other
// mirror claims. A silent one claims none, or the liar could lift the limit by not answering. It may be honest,
// so an operator can name it as a source.
func (q *Search) limitLoneMirror(heard cosigners.Heard, copies *provenlog.Copies) {
	limit := loneMirrorTime
	if q.BeforeFence {
		limit /= 4 // it is asked again after the fence
	} else if !heard.Fenced {
		return
	}
	for _, src := range copies.Opened {
		var others uint64
		compared := false
		for _, m := range q.Chain.Current().Config.Mirrors.Members {
			if last, answered := heard.Last[m.Name]; answered && m.URL != src.Name() {
				others, compared = max(others, last.Size), true
			}
		}
		// A liar may answer the fence with less than it serves, so its own answer is not looked at.
		if compared && src.Remote && src.Size() > others && !slices.Contains(q.Sources.Locations, src.Name()) {
			src.LimitReadTime(others, limit)
		}
	}
}

// AwaitSlowSources waits for the sources that s went without, and reports whether any came.
func (q *Search) AwaitSlowSources(ctx context.Context, s *Standing) bool {
	if s.Copies.Given.Patient || len(s.Copies.Unopened) == 0 {
		return false
	}
	q.Log.Printf("something is in none of the sources that answered promptly: waiting for the others")
	copies := q.openCopies(ctx, s.Heard, patientPass)
	if len(copies.Unopened) >= len(s.Copies.Unopened) {
		return false
	}
	tree := copies.Pool.Prove(s.Head.Tree.Size(), s.Head.Tree.Root(), stitch.Exhaustive)
	if tree == nil {
		return false
	}
	s.Copies, s.Head.Tree = copies, tree
	return true
}

// OutagePause is the time between two tries to reach a node that has gone away.
const OutagePause = 2 * time.Second

// ReopenAfterOutage reports whether a node that failed to give some of these holes gives them now. Then s has the sources as they are now.
// It waits, for up to patience, only while such a node cannot even be opened. One that answers, and still fails at those entries, is not away.
func (q *Search) ReopenAfterOutage(ctx context.Context, s *Standing, holes merkle.Holes, patience time.Duration) bool {
	var failed []string
	var unread []stitch.Span
	for _, hole := range provenlog.SpansOf(holes) {
		for _, u := range s.Copies.UnreadIn([]stitch.Span{hole}) {
			if archive.IsURL(u.Name) {
				failed, unread = append(failed, u.Name), append(unread, hole)
			}
		}
	}
	if len(unread) == 0 {
		return false
	}
	// The first may be lost for good, and an outage takes all that was still to be read.
	wanted := slices.Compact([]uint64{unread[0].First / stitch.ChunkSize, (unread[len(unread)-1].End - 1) / stitch.ChunkSize})
	for began, isFirst := time.Now(), true; ; isFirst = false {
		copies := q.openCopies(ctx, s.Heard, pass{patient: s.Copies.Given.Patient})
		if tree := copies.Pool.Prove(s.Head.Tree.Size(), s.Head.Tree.Root(), stitch.Quick); tree != nil {
			if src := nodeThatGives(copies, tree, wanted); src != nil {
				q.Log.Printf("%s now gives entries that no source gave before: going over the log again", src.Name())
				s.Copies, s.Head.Tree = copies, tree
				return true
			}
		}
		away := slices.IndexFunc(failed, func(name string) bool {
			return !slices.ContainsFunc(copies.Opened, func(src *provenlog.Source) bool { return src.Name() == name })
		})
		if away < 0 || time.Since(began) >= patience {
			return false
		}
		if isFirst {
			q.Log.Printf("%s went away before it gave %s: waiting up to %v for it", failed[away], unread[away], patience)
		}
		if !sleep.For(ctx, OutagePause) {
			return false
		}
	}
}

// nodeThatGives returns one that has any of these chunks of a tree, or nil.
func nodeThatGives(copies *provenlog.Copies, tree *stitch.Tree, chunks []uint64) *provenlog.Source {
	for i, src := range copies.Opened {
		if src.Remote && slices.ContainsFunc(chunks, func(n uint64) bool { return tree.NewReader().Check(i, n) == stitch.True }) {
			return src
		}
	}
	return nil
}

// landmarks returns the checkpoints that most of the witnesses retain, so that
// all are of one branch.
func landmarks(ctx context.Context, witnesses *snapshots.Set) (all []stitch.Landmark) {
	witnesses.Quorum(ctx)
	holders, shown := map[checkpoint.Tree]int{}, 0
	for rows := range witnesses.Rows() {
		shown++
		for _, r := range rows {
			holders[r.Tree]++
		}
	}
	for tree, n := range holders {
		if n > shown/2 {
			all = append(all, stitch.Landmark(tree))
		}
	}
	slices.SortFunc(all, func(a, b stitch.Landmark) int { return cmp.Compare(a.Size, b.Size) })
	return all
}
