package delivery

import (
	"archive/tar"
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"meridian.example/cadastre/internal/node/peer"
	"meridian.example/cadastre/internal/store/archive"
)

// A seed's other files go in blocks that are known by their hashes. Most of them are the same
// before the fence as after it, since the log's tail only grows, and so need to cross only then.

const (
	// blockSize divides pieceSize. A file's last block is filled up with zeros.
	blockSize = 64 << 10
	// blocksSnapshot is the name under which pieces of blocks travel.
	blocksSnapshot = "blocks"
)

type blockHash = [sha256.Size]byte

// A listedFile is one of a seed's files, other than its state.
type listedFile struct {
	Name string      `json:"name"`
	Mode fs.FileMode `json:"mode"`
	Size int64       `json:"size"`
	// Hashes has that of each block in turn.
	Hashes []byte `json:"hashes"`
}

// eachFile visits the files of the seed in dir, other than its state.
func eachFile(dir string, visit func(name string, info fs.FileInfo, f io.Reader) error) error {
	seed := os.DirFS(dir)
	return fs.WalkDir(seed, ".", func(name string, d fs.DirEntry, err error) error {
		if err != nil || d.IsDir() || name == archive.StatePath("") {
			return err
		}
		f, err := seed.Open(name)
		if err != nil {
			return err
		}
		defer f.Close()
		info, err := f.Stat()
		if err != nil {
			return err
		}
		return visit(name, info, f)
	})
}

func listFiles(dir string) (files []listedFile, _ error) {
	block := make([]byte, blockSize)
	err := eachFile(dir, func(name string, info fs.FileInfo, f io.Reader) error {
		file := listedFile{Name: name, Mode: info.Mode().Perm(), Size: info.Size()}
		for left := file.Size; left > 0; left -= blockSize {
			n, err := io.ReadFull(f, block[:min(left, blockSize)])
			if err != nil {
				return fmt.Errorf("reading %s: %w", name, err)
			}
			clear(block[n:])
			hash := sha256.Sum256(block)
			file.Hashes = append(file.Hashes, hash[:]...)
		}
		files = append(files, file)
		return nil
	})
	return files, err
}

// seedFiles are the files in one directory, on their way to the replicas.
type seedFiles struct {
	dir       string
	list      func() ([]listedFile, error)
	gathering *gathering

	mu sync.Mutex
	// lacking has each replica's reply to listPath.
	lacking map[peer.Member]string
}

func newSeedFiles(dir string) *seedFiles {
	f := &seedFiles{dir: dir, list: sync.OnceValues(func() ([]listedFile, error) { return listFiles(dir) }), lacking: map[peer.Member]string{}}
	f.gathering = newGathering(usualGrace, f.blocksFor)
	return f
}

// blocksFor returns the blocks that any of some replicas lacks.
func (f *seedFiles) blocksFor(replicas []peer.Member) cargo {
	f.mu.Lock()
	defer f.mu.Unlock()
	var wanted []byte
	for _, m := range replicas {
		for i, mark := range []byte(f.lacking[m]) {
			if i == len(wanted) {
				wanted = append(wanted, blockHeld)
			}
			if mark != blockHeld {
				wanted[i] = blockLacking
			}
		}
	}
	c := cargo{snapshot: blocksSnapshot, write: func(w io.Writer) error { return f.writeBlocks(w, wanted) }}
	if bytes.Count(wanted, []byte{blockLacking}) > pieceSize/blockSize { // a few follow each round
		c.what = "the seed's other files"
	}
	return c
}

// writeBlocks writes those that are marked as lacking.
func (f *seedFiles) writeBlocks(w io.Writer, marks []byte) error {
	files, err := f.list()
	for _, file := range files {
		count := min(len(marks), len(file.Hashes)/sha256.Size)
		if own := marks[:count]; err == nil && slices.Contains(own, blockLacking) {
			err = f.writeBlocksOf(w, file.Name, own)
		}
		marks = marks[count:]
	}
	return err
}

func (f *seedFiles) writeBlocksOf(w io.Writer, name string, marks []byte) error {
	file, err := os.Open(filepath.Join(f.dir, name))
	if err != nil {
		return err
	}
	defer file.Close()
	block := make([]byte, blockSize)
	for i, mark := range marks {
		if mark != blockLacking {
			continue
		}
		n, err := file.ReadAt(block, int64(i)*blockSize)
		if err != nil && !errors.Is(err, io.EOF) {
			return err
		}
		clear(block[n:])
		if _, err := w.Write(block); err != nil {
			return err
		}
	}
	return nil
}

// sendBlocks gives l those that it lacks. If it lacks none and root is set, it makes the files of that seed, and sendBlocks reports that.
func (s *Sender) sendBlocks(ctx context.Context, l *lane, f *seedFiles, root string) (isWhole bool, _ error) {
	defer s.pass(f.gathering, l)
	marks, err := s.listTo(ctx, l, f, root)
	if err != nil || marks == "" {
		return err == nil, err
	}
	f.mu.Lock()
	f.lacking[l.Member] = marks
	f.mu.Unlock()
	return false, s.join(ctx, f.gathering, l)
}

func (s *Sender) listTo(ctx context.Context, l *lane, f *seedFiles, root string) (marks string, _ error) {
	files, err := f.list()
	if err != nil {
		return "", err
	}
	body, err := json.Marshal(files)
	if err != nil {
		return "", err
	}
	return s.post(ctx, l.Member, call{path: listPath, query: url.Values{"root": {root}}, body: bytes.NewReader(body), patience: directPatience})
}

// sendFiles has l store the files of the seed with this root.
func (s *Sender) sendFiles(ctx context.Context, l *lane, f *seedFiles, root string) error {
	isWhole, err := s.sendBlocks(ctx, l, f, root)
	if err == nil && !isWhole {
		var marks string
		marks, err = s.listTo(ctx, l, f, root)
		isWhole = err == nil && marks == ""
	}
	if isWhole || errors.Is(err, errStalled) || errors.Is(err, peer.ErrUnreached) {
		return err
	}
	// A replica of a release before 0.16.0 takes no blocks, and a disk may have no room for both them and the files.
	files, w := io.Pipe()
	go func() { _ = w.CloseWithError(writeFiles(w, f.dir)) }()
	defer files.Close()
	_, err = s.post(ctx, l.Member, call{path: filesPath, query: url.Values{"root": {root}}, body: files, patience: directPatience})
	return err
}

// writeFiles writes all of a seed but its state as a tar file.
func writeFiles(w io.Writer, dir string) error {
	out := tar.NewWriter(w)
	err := eachFile(dir, func(name string, info fs.FileInfo, f io.Reader) error {
		if err := out.WriteHeader(&tar.Header{Name: name, Size: info.Size(), Mode: int64(info.Mode().Perm())}); err != nil {
			return err
		}
		return copyFrom(f)(out)
	})
	if err != nil {
		return err
	}
	return out.Close()
}
