package provenlog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/tiles"
)

// A range of a source is true, different or unread. What is unread may be all that
// is wanted, so it is never called absent, rewritten or true.
//
// Nothing is called missing until it has been asked for patiently (package stitch).
// So if such a read fails, a hole may rest on it, and the source stays unread for the
// rest of the run. A capped read that fails is made good by the same one succeeding.

// A Failure is why a source could not be read, or not all of it.
type Failure struct{ Name, Reason string }

// Unread lists the sources that did not open, or where some read so far has failed.
// Nothing may be offered to be given up while there are any.
func (c *Copies) Unread() []Failure {
	unread := slices.Clone(c.Unopened)
	for _, src := range c.Opened {
		if _, reason := src.reads.unread(); reason != "" {
			unread = append(unread, Failure{src.Name(), reason})
		}
	}
	return unread
}

// UnreadIn lists the open sources where a read of some of these entries has failed.
func (c *Copies) UnreadIn(spans []stitch.Span) (unread []Failure) {
	for _, src := range c.Opened {
		failed, reason := src.reads.unread()
		if slices.ContainsFunc(spans, func(s stitch.Span) bool { return slices.ContainsFunc(failed, s.Overlaps) }) {
			unread = append(unread, Failure{src.Name(), reason})
		}
	}
	return unread
}

// OrUnread adds to an error that calls something absent the sources that may yet hold it.
func (c *Copies) OrUnread(err error) error {
	for _, u := range c.Unread() {
		err = fmt.Errorf("%w\n%s was not read, and may hold it: %s", err, u.Name, u.Reason)
	}
	return err
}

// LeavesUnread reports whether an error is the fault of the way to a source, and so
// says nothing of what it holds. A directory's other errors are damage that was seen.
func LeavesUnread(location string, err error) bool {
	switch {
	case err == nil:
		return false
	case errors.Is(err, segment.ErrLimit), errors.Is(err, archive.ErrVersion):
		return true
	case archive.IsURL(location):
		return !errors.Is(err, merkle.ErrHole) && !errors.Is(err, merkle.ErrBeyond) && !tiles.IsNotHeld(err)
	}
	return archive.IsAccessError(err)
}

// A request is one read of a source.
type request struct {
	what string
	span stitch.Span
}

// reads remembers the requests that failed.
type reads struct {
	mu     sync.Mutex
	failed map[request]failure
}

// A failure is madeGood once the same request has succeeded. It is final once that was
// tried patiently, and no capped try changes it then.
type failure struct {
	err             error
	madeGood, final bool
}

// note records how a request ended.
func (r *reads) note(req request, capped bool, err error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	f, failedBefore := r.failed[req]
	if err == nil && !failedBefore || f.final && (capped || !f.madeGood) {
		return
	}
	if r.failed == nil {
		r.failed = map[request]failure{}
	}
	r.failed[req] = failure{err: cmp.Or(err, f.err), madeGood: err == nil, final: !capped}
}

// excuseLimits notes that the nth chunk was had elsewhere. A source that claims that
// very chunk, and was only too large to read under the caps, then hides nothing there.
func (l *Log) excuseLimits(n uint64) {
	req := request{"entries", l.Tree.ChunkSpan(n)}
	for i, src := range l.Tree.Sources() {
		if src, ok := src.(*Source); ok && src.reads.metLimit(req) && l.Tree.Claims(i, n) {
			src.reads.note(req, true, nil)
		}
	}
}

func (r *reads) metLimit(req request) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	return errors.Is(r.failed[req].err, segment.ErrLimit)
}

// unread returns the entries whose hashes or bytes did not come, and one reason.
func (r *reads) unread() ([]stitch.Span, string) {
	return r.list(func(f failure) bool { return !f.madeGood })
}

func (r *reads) list(wanted func(failure) bool) (spans []stitch.Span, reason string) {
	r.mu.Lock()
	defer r.mu.Unlock()
	var over *overReadTime
	for req, f := range r.failed {
		if !wanted(f) {
			continue
		}
		if req.span.Len() > 0 {
			spans = append(spans, req.span)
		}
		errors.As(f.err, &over)
		// The least, so that the report does not depend on the map's order.
		text := fmt.Sprintf("%.200s", f.err)
		if reason == "" || text < reason {
			reason = text
		}
	}
	if over != nil { // Only this one says how to go on.
		reason = over.Error()
	}
	return stitch.Join(spans), reason
}
