package audit

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"time"

	"meridian.example/cadastre/internal/cosigners"
	"meridian.example/cadastre/internal/incident/findings"
	"meridian.example/cadastre/internal/incident/workdir"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/provenlog/tail"
)

// withholdGiveUp takes the offer of a ruling or a cut out of a refusal while a source is unread.
func (a *Auditor) withholdGiveUp(r *findings.Refusal, c *provenlog.Copies) {
	if unread := c.Unread(); len(unread) > 0 && (r.GiveUp != nil || r.Cuts != nil) {
		r.GiveUp, r.Cuts, r.WayOn = nil, nil, a.adviceOnReplicas()+readFirst(unread)
	}
}

func readFirst(unread []provenlog.Failure) string {
	var all []string
	for _, u := range unread {
		all = append(all, fmt.Sprintf("%s (%s)", u.Name, u.Reason))
	}
	return fmt.Sprintf("Give nothing up yet, since these sources were not read and may hold it: %s. "+
		"Run again once they can be read. If one is gone for good, leave out its --source, or name the mirror with --skip-mirror.", findings.FirstFew(all))
}

// openCopies opens the sources, with the mirrors as the last of them. It comes
// after the cosigners have spoken, so that live copies cover their word. Unless it
// is patient, it leaves unread the mirrors that have not, and nodes that are slow.
func (a *Auditor) openCopies(ctx context.Context, heard cosigners.Heard, patient bool) *provenlog.Copies {
	sources := a.Sources
	mirrors := a.Chain.Current().Config.Mirrors
	sources.Locations = slices.Clone(sources.Locations)
	sources.Patient = patient
	if openRound := filepath.Join(a.Dir, workdir.OpenRoundDir); a.Dir != "" && tail.Exists(openRound) && !slices.Contains(sources.Locations, openRound) {
		sources.Locations = append(sources.Locations, openRound)
	}
	up := heard.Up(mirrors)
	var silent []provenlog.Failure
	for _, m := range mirrors.Members {
		switch {
		case slices.Contains(sources.SkipMirrors, m.Name) || slices.Contains(sources.Locations, m.URL):
			// The operator has decided on it.
		case m.URL == "":
			silent = append(silent, provenlog.Failure{Name: m.Name, Reason: "the trust file gives no URL for it"})
		case patient || slices.Contains(up, m):
			sources.Locations = append(sources.Locations, m.URL)
		default:
			silent = append(silent, provenlog.Failure{Name: m.URL, Reason: "it had not answered yet"})
		}
	}
	copies := sources.Open(ctx, a.Chain)
	copies.Unopened = append(copies.Unopened, silent...)
	a.rationLoneMirror(heard, copies)
	// A refusal gives a mirror's name, which is what --skip-mirror takes.
	for i, u := range copies.Unopened {
		for _, m := range mirrors.Members {
			if m.URL == u.Name {
				copies.Unopened[i].Name = m.Name + " at " + m.URL
			}
		}
	}
	copies.Pool.Guide(func() []stitch.Landmark {
		a.Log.Printf("the sources differ in many places: settling them between the checkpoints that the witnesses retain")
		return landmarks(ctx, a.snapshots(heard, nil))
	})
	return copies
}

// loneMirrorTime is how long a mirror may take over reads of entries that it alone claims.
const loneMirrorTime = time.Minute

// rationLoneMirror keeps one mirror from holding up a fenced registry with entries that no other
// mirror claims. A silent one claims none, or the liar could lift the limit by not answering. It may be honest,
// so an operator can name it as a source.
func (a *Auditor) rationLoneMirror(heard cosigners.Heard, copies *provenlog.Copies) {
	if !heard.Fenced {
		return
	}
	for _, src := range copies.Opened {
		var others uint64
		compared := false
		for _, m := range a.Chain.Current().Config.Mirrors.Members {
			if last, answered := heard.Last[m.Name]; answered && m.URL != src.Name() {
				others, compared = max(others, last.Size), true
			}
		}
		// A liar may answer the fence with less than it serves, so its own answer is not looked at.
		if compared && src.Remote && src.Size() > others && !slices.Contains(a.Sources.Locations, src.Name()) {
			src.Ration(others, loneMirrorTime)
		}
	}
}

// awaitSlowSources waits for the sources that s went without, and reports whether any came.
func (a *Auditor) awaitSlowSources(ctx context.Context, s *Standing) bool {
	if s.Copies.Given.Patient || len(s.Copies.Unopened) == 0 {
		return false
	}
	a.Log.Printf("something is in none of the sources that answered promptly: waiting for the others")
	copies := a.openCopies(ctx, s.heard, true)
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
