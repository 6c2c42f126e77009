package documents

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"slices"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/provenlog"
	"meridian.example/cadastre/internal/provenlog/stitch"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// Named lists the documents that some spans of the log name, in order. That is a fact of the log and
// not of any source, so a later audit takes it over, and need not read the log to look for them again.
type Named []namedSpan

// A namedSpan lies in one segment. Its keys are sorted, and shared between audits.
type namedSpan struct {
	stitch.Span
	keys []document.Key
}

// Recall takes over an earlier audit's list. Call it before the replay.
func (d *Check) Recall(earlier Named) {
	for _, s := range earlier {
		d.remember(&wanted{span: s.Span, keys: s.keys})
	}
}

// remember leaves out what a flood names beyond maxPutOff, which is then read from the log.
func (d *Check) remember(w *wanted) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.namedKeys+len(w.keys) <= maxPutOff {
		d.named, d.namedKeys = append(d.named, namedSpan{w.span, w.keys}), d.namedKeys+len(w.keys)
	}
}

// Named returns the list. Call it after Flush.
func (d *Check) Named() (joined Named) {
	d.mu.Lock()
	defer d.mu.Unlock()
	longestFirst := func(a, b namedSpan) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.End, a.End)) }
	for _, s := range slices.SortedFunc(slices.Values(d.named), longestFirst) {
		switch last := len(joined) - 1; {
		case last >= 0 && s.First < joined[last].End: // it was read again, with the rest of its segment
		case last >= 0 && s.First == joined[last].End && s.First%segment.Size != 0:
			joined[last].End, joined[last].keys = s.End, slices.Concat(joined[last].keys, s.keys)
		default:
			joined = append(joined, s)
		}
	}
	d.named = slices.Clip(joined)
	return joined
}

// keysOf returns, sorted, the documents that a span names. It reads the log only if the list lacks some of the span.
func (d *Check) keysOf(ctx context.Context, log *provenlog.Log, span stitch.Span) ([]document.Key, error) {
	d.mu.Lock()
	named := d.named
	d.mu.Unlock()
	for _, s := range named {
		if s.First <= span.First && span.End <= s.End {
			return slices.DeleteFunc(slices.Clone(s.keys), func(k document.Key) bool { return k.Index < span.First || k.Index >= span.End }), nil
		}
	}
	keys, err := namedIn(ctx, log, span)
	if keys = document.Sorted(keys); err == nil {
		d.remember(&wanted{span: span, keys: keys})
	}
	return keys, err
}

// Append adds the list's binary form to b.
func (n Named) Append(b []byte) []byte {
	for _, s := range n {
		for _, count := range []uint64{s.First, s.End, uint64(len(s.keys))} {
			b = binary.AppendUvarint(b, count)
		}
		for _, k := range s.keys {
			b = append(binary.AppendUvarint(b, k.Index-s.First), k.Hash[:]...)
		}
	}
	return b
}

// ParseNamed reads what Append wrote.
func ParseNamed(b []byte) (n Named, _ error) {
	r := codec.NewReader(b)
	for r.Len() > 0 {
		s := namedSpan{Span: stitch.Span{First: r.Uint(), End: r.Uint()}}
		if s.First >= s.End {
			return nil, errors.New("a list of documents has an empty span")
		}
		s.keys = make([]document.Key, r.Count(33))
		for i := range s.keys {
			s.keys[i] = document.Key{Index: s.First + r.Uint(), Hash: r.Hash()}
		}
		n = append(n, s)
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return n, nil
}
