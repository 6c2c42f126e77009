package witness

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/durable"
	"meridian.example/cadastre/internal/witness/gate"
)

// A foreignLog is a transparency log that is not a registry. It gets plain
// tlog-witness: no epochs, no history, and no peers to relearn from. Its one
// file is the last checkpoint, as a signed note.
type foreignLog struct {
	key    checkpoint.Key
	signer *checkpoint.Signer
	path   string

	mu   sync.Mutex
	last *checkpoint.Signed // or nil
}

// OriginHash is how tlog-witness names a log in a URL.
func OriginHash(origin string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(origin))) }

func openForeignLog(dir, origin string, key checkpoint.Key, signer *checkpoint.Signer) (*foreignLog, error) {
	l := &foreignLog{key: key, signer: signer, path: filepath.Join(dir, OriginHash(origin))}
	note, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return l, nil
	}
	if err == nil {
		l.last, err = checkpoint.Parse(note)
	}
	if err != nil {
		return nil, fmt.Errorf("the last checkpoint of %s, in %s: %w: restore that file, or remove it to trust the log afresh", origin, l.path, err)
	}
	return l, nil
}

func (l *foreignLog) add(req gate.Request, now time.Time) (checkpoint.Signature, error) {
	logSignature, ok := l.key.Find(req.Signed.Checkpoint, req.Signed.Signatures)
	if !ok {
		return checkpoint.Signature{}, &gate.Refusal{Status: http.StatusForbidden, Reason: "no good signature by the log's key"}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	last := checkpoint.EmptyTree()
	if l.last != nil {
		last = l.last.Tree
	}
	if err := req.Extends(last); err != nil {
		return checkpoint.Signature{}, err
	}
	line := l.signer.Cosign(req.Signed.Checkpoint, now)
	next := &checkpoint.Signed{Checkpoint: req.Signed.Checkpoint, Signatures: []checkpoint.Signature{logSignature, line}}
	if err := durable.WriteFile(l.path, next.Bytes(), 0o644); err != nil {
		return checkpoint.Signature{}, err
	}
	l.last = next
	return line, nil
}

func (l *foreignLog) latest() *checkpoint.Signed {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.last
}
