package archive

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/verdict"
)

// An Attached is a suspect directory on another clean machine, which serves it with
// AttachedHandler. Unlike a node's, that machine's word on what the directory holds is
// believed, so the copy is judged as a directory here would be. It may hold only some segments.
type Attached struct {
	// Name is for people, and is no path or URL.
	Name   string
	URL    string
	Client *http.Client
}

// ErrDetached marks a read of an Attached that says nothing of what it holds.
var ErrDetached = errors.New("its machine could not read it")

// attachedCopy is the log and the documents of an Attached.
type attachedCopy struct {
	Attached
	ctx  context.Context // a Copy's methods take none
	head attachedHead
}

// Open opens the copy, until ctx ends.
func (a Attached) Open(ctx context.Context) (*Copy, error) {
	c := &attachedCopy{Attached: a, ctx: ctx}
	err := c.call("open", nil, func(body io.Reader) error { return gob.NewDecoder(body).Decode(&c.head) })
	if err != nil {
		return nil, err
	}
	records := func() ([][]byte, error) { return c.head.Records, nil }
	var unread error
	if c.head.UnreadTail != "" {
		unread = fmt.Errorf("%w: %s", ErrDetached, c.head.UnreadTail)
	}
	return &Copy{
		Name:       a.Name,
		UnreadTail: unread,
		Log:        c,
		records:    records,
		checkpoint: c.head.Checkpoint,
		witnessed:  c.head.Witnessed,
		documents:  c,
		seed:       c.head.Seed,
	}, nil
}

// call gives read the reply. An error is ErrDetached, unless the other machine saw what is wrong.
func (c *attachedCopy) call(path string, request []byte, read func(io.Reader) error) error {
	resp, err := NewRemote(c.URL, nil, c.Client).Do(c.ctx, http.MethodPost, attachedPath+path, request)
	if err == nil {
		defer resp.Body.Close()
		if resp.StatusCode == http.StatusOK {
			err = read(resp.Body)
		} else {
			_, err = readReply(resp, 0)
		}
	}
	if seen, ok := errors.AsType[*fetch.StatusError](err); ok && seen.Code == statusSeen {
		return errors.New(string(bytes.TrimSpace(seen.Body)))
	}
	if err != nil {
		return fmt.Errorf("%s: %w: %w", c.Name, ErrDetached, err)
	}
	return nil
}

func (c *attachedCopy) get(path string, request []byte) (b []byte, err error) {
	err = c.call(path, request, func(body io.Reader) error {
		b, err = io.ReadAll(body)
		return err
	})
	return b, err
}

func (c *attachedCopy) Size() uint64        { return c.head.Size }
func (c *attachedCopy) Holes() merkle.Holes { return c.head.Holes }

func (c *attachedCopy) Hash(level int, n uint64) (merkle.Hash, error) {
	if err := logstore.CheckNode(level, n, c.head.Size, c.head.Holes); err != nil {
		return merkle.Hash{}, err
	}
	hashes, err := c.Hashes(level, n, 1)
	if err != nil {
		return merkle.Hash{}, err
	}
	return hashes[0], nil
}

func (c *attachedCopy) Hashes(level int, first uint64, count int) ([]merkle.Hash, error) {
	if level < segment.ChunkLevel && c.omitsAll(first<<level, (first+uint64(count))<<level) {
		return nil, segment.ErrAbsent
	}
	b, err := c.get(fmt.Sprintf("hashes/%d/%d/%d", level, first, count), nil)
	if err != nil {
		return nil, err
	}
	r := codec.NewReader(b)
	hashes := make([]merkle.Hash, count)
	for i := range hashes {
		hashes[i] = r.Hash()
	}
	return hashes, r.Finish()
}

func (c *attachedCopy) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	out := buf.Reset(count)
	if c.omitsAll(first, first+uint64(count)) {
		return out, segment.ErrAbsent
	}
	b, err := c.get(fmt.Sprintf("entries/%d/%d/%d", first, count, buf.Limit), nil)
	if err != nil {
		return out, err
	}
	r := codec.NewReader(b)
	cut, fault := r.Bool(), r.Bytes()
	entries, err := codec.ReadEntries(r.Rest())
	for i, e := range entries[:min(count, len(entries))] {
		if e != nil {
			out[i] = buf.Alloc(len(e))
			copy(out[i], e)
		}
	}
	switch {
	case cut:
		return out, segment.ErrLimit
	case len(fault) > 0:
		return out, errors.New(string(fault))
	}
	return out, err
}

func (c *attachedCopy) Get(k document.Key) (data []byte, err error) {
	err = c.Scan(k.Index, k.Index+1, func(found document.Key, b []byte) {
		if found == k {
			data = bytes.Clone(b)
		}
	})
	if data == nil {
		return nil, errors.Join(fmt.Errorf("%v %w", k, document.ErrNotHeld), err)
	}
	return data, nil
}

func (c *attachedCopy) Scan(first, end uint64, visit func(document.Key, []byte)) error {
	if c.omitsAll(first, end) {
		return nil
	}
	return c.call(fmt.Sprintf("documents/%d/%d", first, end), nil, func(body io.Reader) error { return document.ReadPack(body, visit) })
}

func (c *attachedCopy) omits(n uint64) bool {
	_, listed := slices.BinarySearch(c.head.Segments, n)
	return !listed && n*segment.Size < c.head.Size
}

func (c *attachedCopy) omitsAll(first, end uint64) bool {
	return c.omits(first/segment.Size) && end-first <= segment.Size-first%segment.Size
}

// IsAttached reports whether the copy is an Attached.
func (c *Copy) IsAttached() bool {
	_, ok := c.Log.(*attachedCopy)
	return ok
}

// Omits reports whether the copy is an Attached that has nothing of segment n, though
// its log goes on. That is no damage, since a copy may be spread over several machines.
func (c *Copy) Omits(n uint64) bool {
	attached, ok := c.Log.(*attachedCopy)
	return ok && attached.omits(n)
}

// HashThere has an Attached's machine hash the first count entries of a chunk, so that
// they need not cross the network. It fails for any other copy, or if some are missing.
func (c *Copy) HashThere(chunk uint64, count int) (root merkle.Hash, ok bool) {
	attached, ok := c.Log.(*attachedCopy)
	if !ok {
		return root, false
	}
	// On a failure the caller reads the entries, and learns why.
	b, err := attached.get(fmt.Sprintf("root/%d/%d", chunk*segment.ChunkSize, count), nil)
	if err != nil || len(b) != len(root) {
		return root, false
	}
	return merkle.Hash(b), true
}

// ListDocuments visits the keys of the documents that the copy holds of segment n,
// which are expected to be these, in order. An Attached is checked on its own machine.
func (c *Copy) ListDocuments(n uint64, expected []document.Key, visit func(document.Key)) error {
	attached, ok := c.Log.(*attachedCopy)
	if !ok {
		return c.ScanDocuments(n*segment.Size, (n+1)*segment.Size, func(k document.Key, _ []byte) { visit(k) })
	}
	if attached.omits(n) {
		return nil
	}
	b, err := attached.get(fmt.Sprint("keys/", n), digestOf(expected))
	if err != nil {
		return err
	}
	r := codec.NewReader(b)
	if same := r.Bool(); same {
		for _, k := range expected {
			visit(k)
		}
	}
	for r.Len() > 0 {
		visit(document.Key{Index: r.Uint(), Hash: r.Hash()})
	}
	return r.Finish()
}

// AttachedQuarantine returns the verdicts with this root if the copy is an Attached that has them.
func (c *Copy) AttachedQuarantine(root entry.Hash, scratch string) (list *verdict.Store, err error) {
	attached, ok := c.Log.(*attachedCopy)
	if !ok {
		return nil, nil
	}
	err = attached.call("quarantine/"+root.String(), nil, func(body io.Reader) error {
		list, err = verdict.ReadStore(body, scratch)
		return err
	})
	if errors.Is(err, ErrDetached) {
		return nil, err
	}
	if err != nil || list.Root() != root {
		return nil, nil
	}
	return list, nil
}

// Stored returns the copy's stored chunks.
func (c *Copy) Stored() *stored.Source {
	if attached, ok := c.Log.(*attachedCopy); ok {
		return stored.Node(attached.URL, attached.Client)
	}
	if c.client != nil {
		return stored.Node(c.Name, c.client)
	}
	return StoredSource(c.Name)
}
