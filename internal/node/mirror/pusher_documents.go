package mirror

import (
	"bytes"
	"context"
	"errors"
	"slices"
	"sort"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/store/archive/document"
)

// A leader that lacks a quorum soon resigns, and the next resumes where the mirror's log ends.
// One package can name a gigabyte of documents, so they go in steps, each followed by its entries.

// maxStep bounds the documents of a step, in bytes, unless they are all of one entry.
const maxStep = 2*maxBody + 1<<20

// addSomeDocuments sends the first step of keys, which are in the order of their entries. It returns the rest.
func (p *Pusher) addSomeDocuments(ctx context.Context, r Round, keys []document.Key) (unsent []document.Key, err error) {
	if len(keys) == 0 {
		return nil, nil
	}
	for {
		n := len(keys)
		if p.stepKeys > 0 {
			n = min(n, p.stepKeys)
		}
		for n < len(keys) && keys[n].Index == keys[n-1].Index {
			n++
		}
		docs, size, err := r.gatherStep(ctx, keys[:n])
		if errors.Is(err, errLongStep) {
			p.stepKeys = max(1, min(len(docs), n/2))
			if keys[p.stepKeys-1].Index == keys[n-1].Index {
				p.stepKeys = 1 // or the step would be the same again
			}
			continue
		}
		if err != nil {
			return nil, err
		}
		if n < len(keys) && size <= maxStep/2 {
			p.stepKeys = 2 * n
		}
		return keys[n:], p.addDocuments(ctx, docs)
	}
}

// addEarlierDocuments sends those of the unsaved entries before end. A mirror may have the entries from its seed.
func (p *Pusher) addEarlierDocuments(ctx context.Context, r Round, end uint64) error {
	first := end - min(end, maxExcess)
	if saved, err := checkpoint.Parse(r.Previous); err == nil {
		first = saved.Size
	}
	return eachNamed(r.Log, first, end, func(keys []document.Key) (err error) {
		for len(keys) > 0 && err == nil {
			keys, err = p.addSomeDocuments(ctx, r, keys)
		}
		return err
	})
}

var errLongStep = errors.New("the documents do not fit in one step")

// gatherStep returns the documents and their size. With errLongStep, it returns those that did fit.
func (r Round) gatherStep(ctx context.Context, keys []document.Key) (docs []document.Document, size int, err error) {
	ctx, stop := context.WithCancel(ctx)
	defer stop()
	divisible, long := keys[0].Index != keys[len(keys)-1].Index, false
	err = r.gather(ctx, slices.Clone(keys), func(k document.Key, data []byte) {
		size += document.FrameHead + len(data)
		if divisible && size > maxStep {
			long = true
			stop()
			return
		}
		docs = append(docs, document.Document{Key: k, Data: bytes.Clone(data)})
	})
	if long {
		err = errLongStep
	}
	return docs, size, err
}

// gather leaves out what is not held. The mirror says whether it can do without.
func (r Round) gather(ctx context.Context, keys []document.Key, visit func(document.Key, []byte)) error {
	if n := r.countGathered(keys); n > 0 {
		if err := r.Gather(ctx, keys[:n], visit); err != nil {
			return err
		}
		keys = keys[n:]
	}
	for i := 0; i < len(keys) && r.Documents != nil && ctx.Err() == nil; i++ {
		data, err := r.Documents(ctx, keys[i])
		if err == nil {
			visit(keys[i], data)
		} else if !errors.Is(err, document.ErrNotHeld) {
			return err
		}
	}
	return ctx.Err()
}

// countGathered returns how many of the first keys are for Gather. It may pass over a copy that was
// silent of late, which will not do for the documents that a mirror demands.
func (r Round) countGathered(keys []document.Key) int {
	switch {
	case r.Gather == nil:
		return 0
	case r.Documents == nil:
		return len(keys)
	}
	saved, err := checkpoint.Parse(r.Previous)
	if err != nil {
		return 0
	}
	return sort.Search(len(keys), func(i int) bool { return keys[i].Index >= saved.Size })
}

func (p *Pusher) addDocuments(ctx context.Context, docs []document.Document) error {
	for len(docs) > 0 {
		var body bytes.Buffer
		pack := document.NewWriter(&body)
		for size := 0; size < maxBody && len(docs) > 0; docs = docs[1:] {
			pack.Add(docs[0])
			size += document.FrameHead + len(docs[0].Data)
		}
		if err := pack.Flush(); err != nil {
			return err
		}
		if _, err := p.post(ctx, addDocumentsPath, body.Bytes()); err != nil {
			return err
		}
	}
	return nil
}
