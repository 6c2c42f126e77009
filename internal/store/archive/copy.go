package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"path/filepath"
	"slices"
	"sync"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/fetch"
	"meridian.example/cadastre/internal/store/archive/document"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/stored"
	"meridian.example/cadastre/internal/store/archive/tiles"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A Copy reads a suspect archive, and never writes or locks it. Only its
// documents are checked, against their keys. It is safe for concurrent use.
type Copy struct {
	// Name is the directory or URL.
	Name string
	// Log is as long as it was on opening.
	Log logstore.Source
	// UnreadTail is set if the copy may hold a longer log, or a later checkpoint or record,
	// than it shows, since a file or a reply was out of reach. The rest of the copy is still of use.
	UnreadTail error

	records    func() ([][]byte, error)
	checkpoint []byte
	witnessed  []byte
	documents  documents
	seed       bool
	client     *http.Client     // that of a node
	damage     []logstore.Range // what a node says of its tails
}

type documents interface {
	Get(k document.Key) ([]byte, error)
	Scan(first, end uint64, visit func(document.Key, []byte)) error
}

// OpenCopy opens the archive in a directory, or a mirror's or replica's URL,
// until ctx ends. A node serves documents only if key, which may be nil, is a
// trustee's or its log's. The URL may be anyone's: see Guard.
func OpenCopy(ctx context.Context, location string, key *sig.PrivateKey) (*Copy, error) {
	return OpenCopyOf(ctx, nil, location, key)
}

// OpenCopyOf is OpenCopy for a registry whose own nodes may also be behind proxies.
func OpenCopyOf(ctx context.Context, chain *trust.Chain, location string, key *sig.PrivateKey) (*Copy, error) {
	return OpenShown(ctx, chain, location, key, 0)
}

// OpenShown is OpenCopyOf for a location that has shown a checkpoint of some size, perhaps from another of its servers.
func OpenShown(ctx context.Context, chain *trust.Chain, location string, key *sig.PrivateKey, size uint64) (*Copy, error) {
	if !IsURL(location) {
		return openDirectory(location)
	}
	r := NewRemote(location, key, fetch.NewRoute(ctx, defaultClient)).admitAsIn(chain)
	var witnessed []byte
	var log, whole *tiles.Client
	var damage []logstore.Range
	var witnessedErr, wholeErr, err error
	var beside sync.WaitGroup
	beside.Go(func() { log, err = tiles.Dial(ctx, r.URL+logPrefix, r.client) })
	beside.Go(func() { witnessed, witnessedErr = r.Get(ctx, WitnessedPath, maxReply) }) // Only a mirror has one.
	beside.Go(func() { whole, damage, wholeErr = tiles.DialStranded(ctx, r.URL+logPrefix, r.client) })
	note, noteErr := tiles.AskCheckpoint(ctx, func() ([]byte, error) { return r.Get(ctx, checkpointPath, maxReply) })
	beside.Wait()
	if wholeErr == nil {
		log, err = whole, nil
	}
	shown := numberIn(note)
	// The log must cover the checkpoints, and may have grown since it gave its size.
	if size = max(size, shown.Size); err == nil && log != whole && log.Size() < max(size, numberIn(witnessed).Size) {
		log, err = tiles.DialShown(ctx, r.URL+logPrefix, r.client, size)
	}
	// The size may have come in time and a checkpoint not, and the copy could then read nothing more.
	if err = cmp.Or(err, context.Cause(ctx)); err != nil {
		return nil, err
	}
	records := func() ([][]byte, error) { return r.records(ctx, shown.Epoch) }
	return &Copy{
		Name:       location,
		UnreadTail: errors.Join(slices.DeleteFunc([]error{noteErr, witnessedErr, wholeErr}, fetch.IsAbsent)...),
		Log:        log,
		records:    records,
		checkpoint: note,
		witnessed:  witnessed,
		documents:  remoteDocuments{ctx, r},
		client:     r.client,
		damage:     damage,
	}, nil
}

// numberIn returns the number of a note's checkpoint, unverified, or zero if it has none.
func numberIn(note []byte) checkpoint.Number {
	signed, err := checkpoint.Parse(note)
	if err != nil {
		return checkpoint.Number{}
	}
	return trust.NumberOf(signed.Checkpoint)
}

func openDirectory(dir string) (*Copy, error) { return openDirectoryWith(dir, logstore.OpenCopy) }

func openDirectoryWith(dir string, openLog func(string) (*logstore.Copy, error)) (*Copy, error) {
	if _, err := checkMarker(dir); err != nil {
		return nil, err
	}
	note, noteErr := readFile(filepath.Join(dir, checkpointName), checkpoint.MaxNoteBytes)
	witnessed, witnessedErr := readFile(filepath.Join(dir, witnessedName), checkpoint.MaxNoteBytes)
	records := func() ([][]byte, error) {
		files, next := readRecords(dir)
		if isSeen(next) {
			return files, nil
		}
		return files, next
	}
	_, recordsErr := records()
	log, err := openLog(LogDir(dir))
	if err != nil {
		return nil, fmt.Errorf("%s is not a replica's or mirror's data, a backup or a seed: %w", dir, err)
	}
	return &Copy{
		Name:       dir,
		UnreadTail: errors.Join(slices.DeleteFunc(append(log.TailErrors(), noteErr, witnessedErr, recordsErr), isSeen)...),
		Log:        log,
		records:    records,
		checkpoint: note,
		witnessed:  witnessed,
		documents:  document.NewDir(DocumentDir(dir)),
		seed:       isSeed(dir, log.Size()),
	}, nil
}

// isSeen reports whether an error from a directory is damage, and not a lack of access.
func isSeen(err error) bool { return !IsAccessError(err) }

// ReadPatiently has reads of a node's log go on while bytes arrive. It is for a caller that has no other copy to turn to.
func (c *Copy) ReadPatiently() {
	if node, ok := c.Log.(*tiles.Client); ok {
		c.Log = node.WhileArriving()
	}
}

// SetSpareKey has a node asked with this key, which may be nil, for documents that it refuses to the first. Call it before any is read.
func (c *Copy) SetSpareKey(key *sig.PrivateKey) {
	if node, ok := c.documents.(remoteDocuments); ok {
		node.spare = key
	}
}

// Records returns the epoch records that the copy shows, from the founding on.
func (c *Copy) Records() [][]byte {
	files, _ := c.records()
	return files
}

// AllRecords is Records, with an error if the copy may hold later ones that could not be read.
func (c *Copy) AllRecords() ([][]byte, error) { return c.records() }

// Checkpoints returns the signed checkpoints that the copy shows.
func (c *Copy) Checkpoints() [][]byte {
	if c.checkpoint == nil {
		return nil
	}
	return [][]byte{c.checkpoint}
}

// Witnessed returns the checkpoint that a mirror shows without its mirrors' cosignatures, or nil.
func (c *Copy) Witnessed() []byte { return c.witnessed }

// Document returns one document.
func (c *Copy) Document(k document.Key) ([]byte, error) { return c.documents.Get(k) }

// ScanDocuments visits the documents of the entries [first, end), in no set
// order and perhaps twice. Whole segments are cheapest. The data is valid only
// during its visit.
func (c *Copy) ScanDocuments(first, end uint64, visit func(document.Key, []byte)) error {
	return c.documents.Scan(first, end, visit)
}

// DocumentSource returns the copy's documents, for a document.Finder.
func (c *Copy) DocumentSource() document.Source {
	if node, ok := c.documents.(remoteDocuments); ok {
		return node.documentSource()
	}
	return localSource(c.documents)
}

func localSource(docs documents) document.Source {
	return document.Source{Local: true, Scan: func(_ context.Context, first, end uint64, visit func(document.Key, []byte)) error {
		return docs.Scan(first, end, visit)
	}}
}

// StatPack describes the pack of segment n in a directory, or returns nil.
func (c *Copy) StatPack(n uint64) fs.FileInfo {
	if dir, ok := c.documents.(*document.Dir); ok {
		return dir.Stat(n)
	}
	return nil
}

// StoredSource returns the stored chunks of the archive in a directory or at a URL.
func StoredSource(location string) *stored.Source {
	if IsURL(location) {
		return stored.Node(location, defaultClient)
	}
	return stored.Directory(LogDir(location))
}
