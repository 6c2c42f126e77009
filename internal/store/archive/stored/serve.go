package stored

import (
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"meridian.example/cadastre/internal/store/archive/segment"
)

// Path is where a node serves its segments, their indexes and their hints.
const Path = "/archive/segments/"

// ErrNotHeld is the answer to a request for anything else that cannot be sent.
var ErrNotHeld = errors.New("those bytes are not held here")

// ErrBadRange is a request that does not say which bytes it wants.
var ErrBadRange = fmt.Errorf("give the bytes as at=OFFSET&length=COUNT, at most %d at a time", segment.MaxPacked)

func indexName(n uint64) string { return fmt.Sprintf("%06d.index", n) }

// A Reply is the bytes that a request asked for. It must be closed.
type Reply struct {
	io.Reader
	io.Closer
	Length int
	// file, unless it is nil, has the bytes from at on.
	file *os.File
	at   int64
}

const pieceSize = 512 << 10

var sparePieces = sync.Pool{New: func() any { return new([pieceSize + 2*align]byte) }}

// writeUncached is WriteTo around the page cache.
func (r *Reply) writeUncached(w io.Writer) (int64, error) {
	if r.file == nil {
		return r.WriteTo(w)
	}
	buf := sparePieces.Get().(*[pieceSize + 2*align]byte)
	defer sparePieces.Put(buf)
	for sent := 0; sent < r.Length; sent += pieceSize {
		piece, err := readDirect(r.file, segment.Extent{Offset: r.at + int64(sent), Length: min(pieceSize, r.Length-sent)}, buf[:])
		if err == nil {
			_, err = w.Write(piece)
		}
		if err != nil {
			return int64(sent), err
		}
	}
	return int64(r.Length), nil
}

// WriteTo lets the kernel send a file to a socket, without copying it.
func (r *Reply) WriteTo(w io.Writer) (int64, error) { return io.Copy(w, r.Reader) }

// Open answers a request for a name under Path, from the log's directory. Nothing
// is checked, since a reader proves it all anyway. An error other than ErrBadRange
// means that the bytes are not held.
func Open(dir, name string, query url.Values) (*Reply, error) {
	digits, _, _ := strings.Cut(name, ".")
	n, _ := strconv.ParseUint(digits, 10, 32)
	switch name {
	case indexName(n):
		index, length, file, err := segment.OpenIndex(dir, n)
		if err != nil {
			return nil, err
		}
		return &Reply{Reader: index, Closer: file, Length: length}, nil
	case segment.Name(n), segment.HintsName(n):
		at, badAt := strconv.ParseUint(query.Get("at"), 10, 62)
		length, badLength := strconv.ParseUint(query.Get("length"), 10, 32)
		if errors.Join(badAt, badLength) != nil || length > segment.MaxPacked {
			return nil, ErrBadRange
		}
		return openRange(filepath.Join(dir, name), int64(at), int64(length))
	}
	return nil, segment.ErrAbsent
}

func openRange(path string, at, length int64) (*Reply, error) {
	f, info, err := segment.OpenRegular(path)
	if err != nil {
		return nil, err
	}
	// The public must not get a key through a link that was left under this name.
	if !segment.IsSegmentOrHints(f) || at+length > info.Size() {
		return nil, errors.Join(segment.ErrAbsent, f.Close())
	}
	if _, err := f.Seek(at, io.SeekStart); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return &Reply{Reader: io.LimitReader(f, length), Closer: f, Length: int(length), file: f, at: at}, nil
}

// Headers are those of every Reply.
var Headers = map[string]string{
	"Content-Type":           "application/octet-stream",
	"X-Content-Type-Options": "nosniff",
	"Cache-Control":          "no-store",
}

// Handler serves Path from a log's directory.
func Handler(dir string) http.Handler { return handler(dir, (*Reply).WriteTo) }

// UncachedHandler is Handler for a log that is read once. Filling the page cache would take longer than sending it.
func UncachedHandler(dir string) http.Handler { return handler(dir, (*Reply).writeUncached) }

func handler(dir string, write func(*Reply, io.Writer) (int64, error)) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		reply, err := Open(dir, strings.TrimPrefix(r.URL.Path, Path), r.URL.Query())
		if errors.Is(err, ErrBadRange) {
			http.Error(w, err.Error(), http.StatusBadRequest)
			return
		}
		if err != nil {
			http.Error(w, ErrNotHeld.Error(), http.StatusNotFound)
			return
		}
		defer reply.Close()
		for name, value := range Headers {
			w.Header().Set(name, value)
		}
		w.Header().Set("Content-Length", strconv.Itoa(reply.Length))
		_, _ = write(reply, w) // The client has gone.
	})
}
