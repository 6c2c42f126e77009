package provenlog

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/archive"
	"meridian.example/cadastre/internal/archive/segment"
	"meridian.example/cadastre/internal/merkle"
	"meridian.example/cadastre/internal/provenlog/stitch"
)

// A range of a source is true, different or unread. What is unread may be all that
// is wanted, so it is never called absent, rewritten or true.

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
	case errors.Is(err, segment.ErrLimit):
		return true
	case archive.IsURL(location):
		return !errors.Is(err, merkle.ErrHole) && !errors.Is(err, merkle.ErrBeyond)
	}
	return archive.IsAccessError(err)
}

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
	for req, err := range r.failed {
		if req.span.Len() > 0 {
			spans = append(spans, req.span)
		}
		// The least, so that the report does not depend on the map's order.
		text := fmt.Sprintf("%.200s", err)
		if reason == "" || text < reason {
			reason = text
		}
	}
	return stitch.Join(spans), reason
}
