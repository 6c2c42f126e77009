// Package operators decides which of the keys that a node was given with --operator still count.
//
// A recovery assumes that the operators' keys were stolen, and nobody may have to visit a node to
// take them away. So each key belongs to an epoch, and counts from then until the next recovery.
// KEY@EPOCH names that epoch, and so does a recovery's record for the keys that were made for it.
// For any other bare KEY the node notes the epoch in its directory, at first sight: that of its last start without the key.
package operators

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/registry/signers"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// File, in a node's directory, has the epoch of the node's last start, and a line KEY@EPOCH for each key that it was ever given.
const File = "operators"

var (
	stamp = durable.Stamp("cadastre operators v2")
	// firstStamp is that of a file without the last start.
	firstStamp = durable.Stamp("cadastre operators v1")
)

// A Grant gives a key an operator's powers.
type Grant struct {
	Key sig.PublicKey
	// Epoch is the one from which the key counts, or 0 if that is left to the node.
	Epoch uint64
}

// Parse reads KEY or KEY@EPOCH.
func Parse(text string) (g Grant, err error) {
	key, epoch, dated := strings.Cut(text, "@")
	if g.Key, err = sig.ParsePublicKey(key); err != nil || !dated {
		return g, err
	}
	if g.Epoch, err = checkpoint.ParseSize(epoch); err != nil || g.Epoch == 0 {
		return g, fmt.Errorf("%.20q is no epoch: write KEY@EPOCH, with the number that cadastre status shows before the colon", epoch)
	}
	return g, nil
}

func (g Grant) String() string {
	if g.Epoch == 0 {
		return g.Key.String()
	}
	return fmt.Sprintf("%s@%d", g.Key, g.Epoch)
}

// A Set has the epoch of each of a node's operators.
type Set map[sig.PublicKey]uint64

// Has reports whether key is an operator's, given the newest records that the node knows.
func (s Set) Has(chain *trust.Chain, key sig.PublicKey) bool {
	epoch, given := s[key]
	return given && epoch <= chain.Current().Number && !retired(chain, key, epoch)
}

// MayReadDocuments reports whether key may read every document at a node: it is an operator's,
// or chain's newest record has it as the log's, a mirror's or a trustee's.
func (s Set) MayReadDocuments(chain *trust.Chain, key sig.PublicKey) bool {
	config := &chain.Current().Config
	return key == config.LogKey || s.Has(chain, key) || signers.Trustees(config, key) > 0 ||
		slices.ContainsFunc(config.Mirrors.Members, func(m trust.Cosigner) bool { return m.Key == key })
}

// retired reports whether a recovery has come since a key's epoch, and did not name the key.
func retired(chain *trust.Chain, key sig.PublicKey, epoch uint64) bool {
	return epoch < lastRecovery(chain).Epoch && !Named(chain, key)
}

// Named reports whether the newest recovery's record names key as an operator's.
func Named(chain *trust.Chain, key sig.PublicKey) bool {
	return slices.Contains(lastRecovery(chain).Operators, key)
}

// lastRecovery returns the founding's record if there was none.
func lastRecovery(chain *trust.Chain) *trust.Record {
	n := chain.Current().Number
	for chain.Epoch(n).Record.Kind == trust.Upkeep {
		n--
	}
	return chain.Epoch(n).Record
}

// Open dates the grants of a node that starts in dir and knows chain. A bare key keeps the epoch that dir has
// for it. One that is new there may have been added at any time since the last start that dir remembers,
// and so takes that start's epoch. On an empty disk it is taken for the founding's.
func Open(dir string, grants []Grant, chain *trust.Chain, log *slog.Logger) Set {
	path, now := filepath.Join(dir, File), chain.Current().Number
	before, started, err := read(path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("cannot read when the operators' keys were given", "file", path, "error", err)
	}
	known := Set{}
	maps.Copy(known, before)
	for _, g := range grants {
		if g.Epoch != 0 {
			// A mistyped later epoch must not stay noted, to bring the bare key back after a recovery.
			known[g.Key] = min(g.Epoch, now)
		} else if known[g.Key] == 0 {
			known[g.Key] = max(1, min(started, now))
		}
	}
	var unwritten error
	if started != now || !maps.Equal(before, known) {
		unwritten = durable.WriteFile(path, known.marshal(now), 0o644)
	}
	if unwritten != nil {
		log.Warn("cannot note when the operators' keys were given", "file", path, "error", unwritten)
	}
	s := Set{}
	for _, g := range grants {
		s[g.Key] = cmp.Or(g.Epoch, known[g.Key])
		if s[g.Key] > now {
			log.Warn(fmt.Sprintf("an operator's key will count only from epoch %d on, and this node knows epoch %d", s[g.Key], now), "key", g.Key)
		} else if retired(chain, g.Key, s[g.Key]) {
			log.Warn(fmt.Sprintf("an operator's key counts for nothing, since it may be from before a recovery: if it was made since, give it as KEY@%d", now), "key", g.Key)
		}
	}
	return s
}

// marshal ends the file with a checksum, since a key whose line was lost would pass for a new one.
func (s Set) marshal(started uint64) []byte {
	return []byte(stamp + durable.Stamp(fmt.Sprintf("started %d\n%send", started, s.lines())))
}

func (s Set) lines() string {
	var lines []string
	for key, epoch := range s {
		lines = append(lines, Grant{key, epoch}.String()+"\n")
	}
	slices.Sort(lines)
	return strings.Join(lines, "")
}

func read(path string) (_ Set, started uint64, _ error) {
	file, err := os.ReadFile(path)
	if err != nil {
		return nil, 0, err
	}
	s, newest := Set{}, uint64(0)
	for line := range strings.Lines(string(file)) {
		line = strings.TrimSpace(line)
		if epoch, ok := strings.CutPrefix(line, "started "); ok {
			started, _ = checkpoint.ParseSize(epoch) // The comparison below finds any damage.
		} else if g, err := Parse(line); err == nil {
			s[g.Key], newest = g.Epoch, max(newest, g.Epoch)
		}
	}
	switch string(file) {
	case string(s.marshal(started)):
		return s, started, nil
	case firstStamp + durable.Stamp(s.lines()+"end"):
		return s, newest, nil // No key was noted with a later epoch than the node knew.
	}
	return nil, 0, errors.New("it is damaged, or of a later release")
}
