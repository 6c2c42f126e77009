package mailbox

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"sync"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// A Mirror is what a Keeper needs of the mirror that runs it.
type Mirror struct {
	Key   sig.PublicKey
	Chain func() *trust.Chain
	// IsOperator reports whether the mirror was given a key as an operator's, and it still counts.
	IsOperator func(sig.PublicKey) bool
	Log        *slog.Logger
}

// A Keeper is one mirror's slots. It has a file for each, so that a restart loses none.
// A letter can be sent again, so one that cannot be stored is still served.
type Keeper struct {
	dir    string
	mirror Mirror
	// run tells this process's tokens from those of an earlier one.
	run string

	mu      sync.Mutex
	letters map[slot]*kept
	changes uint64
	changed chan struct{} // closed at the next change
}

type kept struct {
	item
	change uint64 // that put it there
}

// OpenKeeper reads the letters in dir, which need not exist.
func OpenKeeper(dir string, mirror Mirror) *Keeper {
	k := &Keeper{dir: dir, mirror: mirror, run: rand.Text(), letters: map[slot]*kept{}, changes: 1, changed: make(chan struct{})}
	files, _ := os.ReadDir(dir) // There is none before the first letter.
	for _, file := range files {
		path := filepath.Join(dir, file.Name())
		it, err := durable.Load(path, func(text []byte) (it item, err error) { return it, json.Unmarshal(text, &it) })
		if e := &it.Envelope; err == nil && e.isSound(e.Pass.Epoch) && e.holds(it.Body) && path == k.path(e.Pass.slot()) {
			k.letters[e.Pass.slot()] = &kept{it, k.changes}
		} else {
			_ = os.Remove(path) // It is only in the way.
		}
	}
	k.FollowEpoch()
	return k
}

func (k *Keeper) path(s slot) string {
	return filepath.Join(k.dir, fmt.Sprintf("%s-%s", s.role, s.from))
}

// FollowEpoch drops the letters of closed epochs, and ends their readers' waits.
func (k *Keeper) FollowEpoch() {
	k.mu.Lock()
	defer k.mu.Unlock()
	for s, letter := range k.letters {
		if letter.Envelope.Pass.Epoch != k.mirror.Chain().Current().Origin || !k.admits(s) {
			delete(k.letters, s)
			_ = os.Remove(k.path(s)) // The next start tries again.
		}
	}
	k.announce()
}

func (k *Keeper) admits(s slot) bool {
	return s.isNamed(k.mirror.Chain()) || s.role == Commander && k.mirror.IsOperator(s.from)
}

// announce needs k.mu.
func (k *Keeper) announce() {
	k.changes++
	close(k.changed)
	k.changed = make(chan struct{})
}

// put fills a slot. The newest to arrive wins, whatever date it claims, so that no letter can lock its slot.
// Only one call for each slot may be under way.
func (k *Keeper) put(it item) {
	s := it.Envelope.Pass.slot()
	k.mu.Lock()
	old := k.letters[s]
	isStale := old != nil && it.Envelope.precedes(&old.Envelope) || it.Envelope.Pass.Epoch != k.mirror.Chain().Current().Origin
	if !isStale {
		k.announce()
		k.letters[s] = &kept{it, k.changes}
	}
	k.mu.Unlock()
	if isStale {
		return
	}
	if err := k.store(it); err != nil {
		k.mirror.Log.Warn("a letter in the mailbox would not outlast a restart", "error", err)
	}
}

func (k *Keeper) store(it item) error {
	text, err := json.Marshal(it)
	if err == nil {
		err = durable.MkdirAll(k.dir, 0o700)
	}
	if err != nil {
		return err
	}
	return durable.WriteFile(k.path(it.Envelope.Pass.slot()), text, 0o600)
}

// list returns the slots, with the short bodies that are newer than the token seen, and a channel that the next change closes.
func (k *Keeper) list(seen string) (listing, <-chan struct{}) {
	var since uint64
	if count, isOurs := strings.CutPrefix(seen, k.run); isOurs {
		since, _ = strconv.ParseUint(count, 10, 64) // A damaged token has seen nothing.
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	l := listing{Token: k.run + strconv.FormatUint(k.changes, 10)}
	for _, letter := range k.letters {
		it := letter.item
		if letter.change <= since || len(it.Body) > maxInline {
			it.Body = nil
		}
		l.Items = append(l.Items, it)
	}
	return l, k.changed
}

func (k *Keeper) body(hash entry.Hash) ([]byte, bool) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, letter := range k.letters {
		if letter.Envelope.Hash == hash {
			return letter.Body, true
		}
	}
	return nil, false
}
