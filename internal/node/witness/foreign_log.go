package witness

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"sync"
	"time"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/node/witness/gate"
)

// A foreignLog is a transparency log that is not a registry. It gets plain
// tlog-witness: no epochs, no history, and no peers to relearn from. Its one
// file is the last checkpoint, as a signed note.
type foreignLog struct {
	keys   []checkpoint.Key // more than one while the log changes its key
	signer *checkpoint.Signer
	path   string

	mu   sync.Mutex
	last *checkpoint.Signed // or nil
}

const maxOriginBytes = 255

// OriginHash is how tlog-witness names a log in a URL.
func OriginHash(origin string) string { return fmt.Sprintf("%x", sha256.Sum256([]byte(origin))) }

// load reads the last checkpoint, unless that is done. The caller holds l.mu, or is alone.
func (l *foreignLog) load() error {
	if l.last != nil {
		return nil
	}
	note, err := os.ReadFile(l.path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	last, err := checkpoint.Parse(note)
	if err == nil {
		l.last = last
	}
	return err
}

// logSignatures returns the lines of the log's keys. tlog-witness asks for a 403
// if there is none, or if any line in the name of one of them is bad.
func (l *foreignLog) logSignatures(s *checkpoint.Signed) (lines []checkpoint.Signature, _ error) {
	for _, key := range l.keys {
		line, ok := key.Find(s.Checkpoint, s.Signatures)
		if ok {
			lines = append(lines, line)
		} else if line.Ref() == key.Ref() {
			return nil, gate.Refuse(http.StatusForbidden, "a signature by the log's key %s is bad", key)
		}
	}
	if len(lines) == 0 {
		return nil, gate.Refuse(http.StatusForbidden, "no good signature by the log's key")
	}
	return lines, nil
}

func (l *foreignLog) add(req gate.Request, now time.Time) (checkpoint.Signature, error) {
	logSignatures, err := l.logSignatures(req.Signed)
	if err != nil {
		return checkpoint.Signature{}, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.load() != nil { // starting afresh could cosign a fork
		return checkpoint.Signature{}, gate.Refuse(http.StatusServiceUnavailable, "this witness cannot read its last checkpoint of this log: tell its operator")
	}
	last := checkpoint.EmptyTree()
	if l.last != nil {
		last = l.last.Tree
	}
	if err := req.Extends(last); err != nil {
		return checkpoint.Signature{}, err
	}
	line := l.signer.Cosign(req.Signed.Checkpoint, now)
	next := &checkpoint.Signed{Checkpoint: req.Signed.Checkpoint, Signatures: append(logSignatures, line)}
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
