package audit

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"syscall"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/audit/stitch"
	"meridian.example/cadastre/internal/merkle"
)

// A range of a source is true, different or unread. What is unread may be all that
// is wanted, so it is never called absent, rewritten or true.

// An UnreadSource is a named source or a mirror that could not be read, or not all of it.
type UnreadSource struct{ Name, Reason string }

// Unread lists the sources that did not open, or where some read so far has failed.
// Nothing may be offered to be given up while there are any.
func (c *Copies) Unread() []UnreadSource {
	unread := slices.Clone(c.unopened)
	for _, src := range c.open {
		if _, reason := src.reads.unread(); reason != "" {
			unread = append(unread, UnreadSource{src.Name(), reason})
		}
	}
	return unread
}

// leavesUnread reports whether an error is the fault of the way to a source, and so
// says nothing of what it holds. A directory's other errors are damage that was seen.
func leavesUnread(location string, err error) bool {
	switch {
	case err == nil:
		return false
	case errors.Is(err, segment.ErrLimit):
		return true
	case archive.IsURL(location):
		return !errors.Is(err, merkle.ErrHole) && !errors.Is(err, merkle.ErrBeyond)
	}
	return slices.ContainsFunc(accessErrors, func(e error) bool { return errors.Is(err, e) })
}

var accessErrors = []error{fs.ErrPermission, syscall.EIO, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ESTALE, syscall.ETIMEDOUT}

// A request is one read of a source.
type request struct {
	what string
	span stitch.Span
}

// reads remembers the requests that failed, until the same one succeeds.
type reads struct {
	mu     sync.Mutex
	failed map[request]error
}

func (r *reads) note(req request, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if err == nil {
		delete(r.failed, req)
		return
	}
	if r.failed == nil {
		r.failed = map[request]error{}
	}
	r.failed[req] = err
}

// unread returns the entries whose hashes or bytes did not come, and one reason.
func (r *reads) unread() (spans []stitch.Span, reason string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for req := range maps.Keys(r.failed) {
		if req.span.Len() > 0 {
			spans = append(spans, req.span)
		}
		// The least, so that the report does not depend on the map's order.
		if text := fmt.Sprintf("%.200s", r.failed[req]); reason == "" || text < reason {
			reason = text
		}
	}
	return stitch.Join(spans), reason
}

// withholdGiveUp takes the offer of a ruling out of a refusal while a source is unread.
func withholdGiveUp(r *Refusal, c *Copies) {
	if unread := c.Unread(); len(unread) > 0 && r.GiveUp != nil {
		r.GiveUp, r.WayOn = nil, readFirst(unread)
	}
}

func readFirst(unread []UnreadSource) string {
	var all []string
	for _, u := range unread {
		all = append(all, fmt.Sprintf("%s (%s)", u.Name, u.Reason))
	}
	return fmt.Sprintf("Give nothing up yet, since these sources were not read and may hold it: %s. "+
		"Run again once they can be read. If one is gone for good, leave out its --source, or name the mirror with --skip-mirror.", some(all))
}

// openCopies opens the sources, with the mirrors as the last of them. It comes
// after the cosigners have spoken, so that live copies cover their word. Unless it
// is patient, it leaves unread the mirrors that have not, and nodes that are slow.
func (a *Auditor) openCopies(ctx context.Context, heard Heard, patient bool) *Copies {
	sources, mirrors := a.Sources, a.Chain.Current().Config.Mirrors
	sources.Locations, sources.Patient = slices.Clone(sources.Locations), patient
	up := heard.Up(mirrors)
	var silent []UnreadSource
	for _, m := range mirrors.Members {
		switch {
		case slices.Contains(sources.SkipMirrors, m.Name) || slices.Contains(sources.Locations, m.URL):
		case patient || slices.Contains(up, m):
			sources.Locations = append(sources.Locations, m.URL)
		default:
			silent = append(silent, UnreadSource{m.URL, "it had not answered yet"})
		}
	}
	copies := sources.Open(ctx, a.Chain)
	copies.unopened = append(copies.unopened, silent...)
	for i, u := range copies.unopened {
		for _, m := range mirrors.Members {
			if m.URL == u.Name {
				copies.unopened[i].Name = m.Name + " at " + m.URL
			}
		}
	}
	copies.Pool.Guide(func() []stitch.Landmark {
		a.Log.Printf("the sources differ in many places: settling them between the checkpoints that the witnesses retain")
		return a.timeline(heard).landmarks(ctx)
	})
	return copies
}

// widen waits for the sources that s went without, and reports whether any came.
func (a *Auditor) widen(ctx context.Context, s *Standing) bool {
	if s.Copies.given.Patient || len(s.Copies.unopened) == 0 {
		return false
	}
	a.Log.Printf("something is in none of the sources that answered promptly: waiting for the others")
	copies := a.openCopies(ctx, s.heard, true)
	if len(copies.unopened) >= len(s.Copies.unopened) {
		return false
	}
	tree := copies.Pool.Prove(s.Head.Tree.Size(), s.Head.Tree.Root(), stitch.Exhaustive)
	if tree == nil {
		return false
	}
	s.Copies, s.Head.Tree = copies, tree
	return true
}
