package delivery

import (
	"archive/tar"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/store/archive"
)

// longestList allows for a seed that has 90 GB of the log.
const longestList = 64 << 20

func (r *Receiver) blockPath(hash []byte) string {
	return filepath.Join(r.incomingBlocks(), hex.EncodeToString(hash))
}

// keepBlocks flushes nothing, since each block is checked when it is used.
func (r *Receiver) keepBlocks(blocks []byte) error {
	if err := os.MkdirAll(r.incomingBlocks(), 0o700); err != nil { // some may be of documents
		return err
	}
	for block := range slices.Chunk(blocks, blockSize) {
		hash := sha256.Sum256(block)
		// It is not cut short first, since another call may have stored it, and said so.
		f, err := os.OpenFile(r.blockPath(hash[:]), os.O_WRONLY|os.O_CREATE, 0o600)
		if err != nil {
			return err
		}
		_, err = f.Write(block)
		if err = errors.Join(err, f.Close()); err != nil {
			return err
		}
	}
	return nil
}

func parseList(body io.Reader) (files []listedFile, _ error) {
	if err := json.NewDecoder(body).Decode(&files); err != nil {
		return nil, fmt.Errorf("reading the list of the seed's files: %w", err)
	}
	for _, file := range files {
		if err := checkName(file.Name); err != nil {
			return nil, err
		}
		if blocks := int64(len(file.Hashes) / sha256.Size); len(file.Hashes)%sha256.Size != 0 || file.Size > blocks*blockSize || file.Size <= (blocks-1)*blockSize || file.Size < 0 {
			return nil, fmt.Errorf("%q has %d bytes, and %d of hashes", file.Name, file.Size, len(file.Hashes))
		}
	}
	return files, nil
}

func checkName(name string) error {
	if !filepath.IsLocal(name) || filepath.Clean(name) == archive.StatePath("") {
		return fmt.Errorf("%q is not among a seed's files", name)
	}
	return nil
}

// takeList says which blocks of some files are lacking. If none is, and they are a seed's, it makes them.
func (r *Receiver) takeList(req request) (string, error) {
	if r.hasSeed() { // a replica on the recovery's own machine finds it there
		return "", nil
	}
	files, err := parseList(req.body)
	if err != nil {
		return "", err
	}
	if marks := r.keepOnlyBlocksOf(files); slices.Contains(marks, blockLacking) {
		return string(marks), nil
	}
	root := req.URL.Query().Get("root")
	if root == "" {
		return "", nil
	}
	return "", r.storeFiles(root, func(dir string) error {
		for _, file := range files {
			if err := durable.Stream(filepath.Join(dir, file.Name), file.Mode.Perm(), func(w io.Writer) error { return r.joinBlocks(w, file, req.moved) }); err != nil {
				return err
			}
		}
		return nil
	})
}

// keepOnlyBlocksOf returns a mark for each block of the files.
func (r *Receiver) keepOnlyBlocksOf(files []listedFile) (marks []byte) {
	isUsed := map[string]bool{}
	held, _ := os.ReadDir(r.incomingBlocks()) // or else all are lacking
	for _, block := range held {
		isUsed[block.Name()] = false
	}
	for _, file := range files {
		for hash := range slices.Chunk(file.Hashes, sha256.Size) {
			name, mark := hex.EncodeToString(hash), byte(blockLacking)
			if _, isHeld := isUsed[name]; isHeld {
				isUsed[name], mark = true, blockHeld
			}
			marks = append(marks, mark)
		}
	}
	for name, used := range isUsed {
		if !used {
			_ = os.Remove(filepath.Join(r.incomingBlocks(), name)) // it only takes room
		}
	}
	return marks
}

func (r *Receiver) joinBlocks(w io.Writer, file listedFile, moved func()) error {
	left := file.Size
	for hash := range slices.Chunk(file.Hashes, sha256.Size) {
		block, err := os.ReadFile(r.blockPath(hash))
		if err != nil || len(block) != blockSize || sha256.Sum256(block) != blockHash(hash) {
			return errors.Join(fmt.Errorf("a block of %s is damaged", file.Name), err)
		}
		if _, err := w.Write(block[:min(left, blockSize)]); err != nil {
			return err
		}
		left -= blockSize
		moved()
	}
	return nil
}

// takeFiles stores all of a seed but its state.
func (r *Receiver) takeFiles(req request) (string, error) {
	if r.hasSeed() {
		return "", nil
	}
	if err := os.RemoveAll(r.incomingBlocks()); err != nil { // they are of no use, and may fill the disk
		return "", err
	}
	return "", r.storeFiles(req.URL.Query().Get("root"), func(dir string) error {
		for files := tar.NewReader(req.body); ; {
			file, err := files.Next()
			if errors.Is(err, io.EOF) {
				return nil
			}
			if err == nil {
				err = checkName(file.Name)
			}
			if err == nil {
				err = durable.Stream(filepath.Join(dir, file.Name), fs.FileMode(file.Mode).Perm(), copyFrom(files))
			}
			if err != nil {
				return err
			}
		}
	})
}

// storeFiles has write fill an empty archive with the files of the seed that has this root.
func (r *Receiver) storeFiles(root string, write func(dir string) error) error {
	r.filesOf = ""
	dir := r.incomingFiles()
	err := errors.Join(os.RemoveAll(dir), archive.Create(dir))
	if err == nil {
		err = write(dir)
	}
	if err == nil {
		r.filesOf = root
	}
	return err
}
