package archive

import (
	"crypto/sha256"
	"encoding/binary"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"slices"
	"strconv"
	"sync/atomic"
	"syscall"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	attachedPath = "/attached/"
	// statusSeen says that the directory was read, and lacks what was asked for.
	statusSeen = http.StatusUnprocessableEntity
	// mostAttachedRead bounds the bytes of entries in one reply.
	mostAttachedRead = 512 << 20
)

var accessErrors = []error{
	ErrDetached, segment.ErrVersion, logstore.ErrTailLimit,
	fs.ErrPermission, syscall.EIO, syscall.EMFILE, syscall.ENFILE, syscall.ENOMEM, syscall.ESTALE, syscall.ETIMEDOUT,
}

// IsAccessError reports whether an error from a directory is the fault of the way to it,
// or of a limit of this reader. Its other errors are damage that was seen.
func IsAccessError(err error) bool {
	return slices.ContainsFunc(accessErrors, func(e error) bool { return errors.Is(err, e) })
}

// attachedHead is what a directory shows on opening.
type attachedHead struct {
	Size                  uint64
	Holes                 merkle.Holes
	Records               [][]byte
	Checkpoint, Witnessed []byte
	Seed                  bool
	// UnreadTail is the text of Copy.UnreadTail.
	UnreadTail               string
	TailDamage, HiddenDamage []logstore.Range
	// Segments are those of which it has anything.
	Segments []uint64
}

// Segments lists, in order, the segments of which the archive in dir has a file.
func Segments(dir string) (numbers []uint64) {
	files, _ := os.ReadDir(LogDir(dir)) // opening the copy says what is wrong
	for _, f := range files {
		if n, ok := segment.Number(f.Name()); ok {
			numbers = append(numbers, n)
		}
	}
	slices.Sort(numbers)
	return numbers
}

// touchedSegments adds those of which dir has only a tail, or documents.
func touchedSegments(dir string) []uint64 {
	numbers := slices.Concat(Segments(dir), document.NewDir(DocumentDir(dir)).Segments())
	for _, chunk := range logstore.Tails(LogDir(dir)) {
		numbers = append(numbers, chunk/segment.Chunks)
	}
	slices.Sort(numbers)
	return slices.Compact(numbers)
}

type attachedHandler struct {
	dir    string
	opened atomic.Pointer[Copy]
}

// AttachedHandler serves a directory, documents included, for an Attached whose URL also
// has a stored.Handler. The caller decides who may ask.
func AttachedHandler(dir string) http.Handler {
	h := &attachedHandler{dir: dir}
	mux := http.NewServeMux()
	for path, serve := range map[string]func(http.ResponseWriter, *http.Request, *Copy) error{
		"open":                            h.serveHead,
		"hashes/{level}/{first}/{count}":  serveHashes,
		"entries/{first}/{count}/{limit}": serveEntries,
		"root/{first}/{count}":            serveRoot,
		"documents/{first}/{end}":         servePack,
		"keys/{segment}":                  serveKeys,
		"quarantine/{root}":               serveVerdicts,
	} {
		mux.HandleFunc("POST "+attachedPath+path, func(w http.ResponseWriter, r *http.Request) {
			c, err := h.open(path == "open")
			if err == nil {
				err = serve(w, r, c)
			}
			if IsAccessError(err) {
				http.Error(w, err.Error(), http.StatusServiceUnavailable)
			} else if err != nil {
				http.Error(w, err.Error(), statusSeen)
			}
		})
	}
	return mux
}

func (h *attachedHandler) open(afresh bool) (*Copy, error) {
	if c := h.opened.Load(); c != nil && !afresh {
		return c, nil
	}
	c, err := openDirectory(h.dir)
	h.opened.Store(c)
	return c, err
}

func (h *attachedHandler) serveHead(w http.ResponseWriter, _ *http.Request, c *Copy) error {
	var unread string
	if c.UnreadTail != nil {
		unread = c.UnreadTail.Error()
	}
	return gob.NewEncoder(w).Encode(attachedHead{
		UnreadTail:   unread,
		TailDamage:   c.TailDamage(),
		HiddenDamage: c.HiddenDamage(),
		Size:         c.Log.Size(),
		Holes:        c.Log.Holes(),
		Records:      c.Records(),
		Checkpoint:   c.checkpoint,
		Witnessed:    c.witnessed,
		Seed:         c.seed,
		Segments:     touchedSegments(h.dir),
	})
}

// pathNumber is 0 for what is no number, and at most limit.
func pathNumber(r *http.Request, name string, limit uint64) uint64 {
	n, _ := strconv.ParseUint(r.PathValue(name), 10, 62)
	return min(n, limit)
}

const (
	anyNumber = 1 << 62
	mostAsked = 1 << 20
)

func serveHashes(w http.ResponseWriter, r *http.Request, c *Copy) error {
	hashes, err := c.Log.Hashes(int(pathNumber(r, "level", 64)), pathNumber(r, "first", anyNumber), int(pathNumber(r, "count", mostAsked)))
	if err != nil {
		return err
	}
	b := make([]byte, 0, len(hashes)*len(merkle.Hash{}))
	for i := range hashes {
		b = append(b, hashes[i][:]...)
	}
	_, err = w.Write(b)
	return err
}

func serveEntries(w http.ResponseWriter, r *http.Request, c *Copy) error {
	buf := &segment.Buffer{Limit: int(pathNumber(r, "limit", mostAttachedRead))}
	if buf.Limit == 0 {
		buf.Limit = mostAttachedRead
	}
	entries, err := c.Log.Read(pathNumber(r, "first", anyNumber), int(pathNumber(r, "count", mostAsked)), buf)
	if IsAccessError(err) {
		return err
	}
	var fault string
	if err != nil {
		fault = err.Error()
	}
	// Damage is part of the reply, since the entries around it are still of use.
	b := codec.AppendBool(nil, errors.Is(err, segment.ErrLimit))
	b = codec.AppendBytes(b, fault)
	_, err = w.Write(codec.AppendEntries(b, entries))
	return err
}

// serveRoot hashes the first entries of a chunk, and goes by no stored hash.
func serveRoot(w http.ResponseWriter, r *http.Request, c *Copy) error {
	first := pathNumber(r, "first", anyNumber)
	entries, err := c.Log.Read(first, int(pathNumber(r, "count", segment.ChunkSize)), &segment.Buffer{Limit: mostAttachedRead})
	if err != nil {
		return err
	}
	if first%segment.ChunkSize != 0 || slices.ContainsFunc(entries, func(e []byte) bool { return e == nil }) {
		return fmt.Errorf("the %d entries from %d on are not the whole start of a chunk", len(entries), first)
	}
	root := merkle.RootOf(entries, first, nil)
	_, err = w.Write(root[:])
	return err
}

func servePack(w http.ResponseWriter, r *http.Request, c *Copy) error {
	pack := document.NewWriter(w)
	err := c.ScanDocuments(pathNumber(r, "first", anyNumber), pathNumber(r, "end", anyNumber), func(k document.Key, data []byte) {
		pack.Add(document.Document{Key: k, Data: data})
	})
	if pack.Flush() != nil || IsAccessError(err) {
		abort(w)
	}
	return nil
}

// serveKeys lists a segment's documents, unless they are just those whose digest is asked about.
func serveKeys(w http.ResponseWriter, r *http.Request, c *Copy) error {
	expected, err := io.ReadAll(io.LimitReader(r.Body, sha256.Size))
	if err != nil {
		return errors.Join(ErrDetached, err)
	}
	var keys []document.Key
	err = c.ListDocuments(pathNumber(r, "segment", mostAsked), nil, func(k document.Key) { keys = append(keys, k) })
	if IsAccessError(err) {
		return err
	}
	keys = document.Sorted(keys)
	same := slices.Equal(digestOf(keys), expected)
	b := codec.AppendBool(nil, same)
	if !same {
		b = appendKeys(b, keys)
	}
	_, err = w.Write(b)
	return err
}

func appendKeys(b []byte, keys []document.Key) []byte {
	for i := range keys {
		b = append(binary.AppendUvarint(b, keys[i].Index), keys[i].Hash[:]...)
	}
	return b
}

func digestOf(keys []document.Key) []byte {
	digest := sha256.Sum256(appendKeys(make([]byte, 0, 40*len(keys)), keys))
	return digest[:]
}

func serveVerdicts(w http.ResponseWriter, r *http.Request, c *Copy) error {
	root, err := entry.ParseHash(r.PathValue("root"))
	if err != nil {
		return err
	}
	list, _ := FindQuarantine(r.Context(), []string{c.Name}, root, 0, "")
	if list == nil {
		return fmt.Errorf("it has no verdicts with root %s", root)
	}
	if _, err := list.WriteTo(w); err != nil {
		abort(w)
	}
	return nil
}

// TailDamage lists, in order, the entries that a copy's own checksums show to be damaged or lost.
func (c *Copy) TailDamage() []logstore.Range {
	switch log := c.Log.(type) {
	case *logstore.Copy:
		return log.TailDamage()
	case *attachedCopy:
		return log.head.TailDamage
	}
	return c.damage
}

// HiddenDamage lists the damaged entries of a directory that a read may not show, since it has an older copy of them.
func (c *Copy) HiddenDamage() []logstore.Range {
	switch log := c.Log.(type) {
	case *logstore.Copy:
		return log.HiddenDamage()
	case *attachedCopy:
		return log.head.HiddenDamage
	}
	return nil
}
