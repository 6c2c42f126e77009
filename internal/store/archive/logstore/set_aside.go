package logstore

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/internal/base/durable"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A node sets aside a tail that it cannot believe to its end. No other node may have the frames
// after the damage, so the file stays one more copy of them, which hashes must prove like any other.
const damagedSuffix = ".damaged"

// A setAside is the nth tail of a chunk that was set aside, from 1 on.
type setAside struct{ chunk, n uint64 }

func (s setAside) name() string {
	if s.n == 1 {
		return tailName(s.chunk) + damagedSuffix
	}
	return fmt.Sprint(tailName(s.chunk), damagedSuffix, "-", s.n)
}

// listSetAside returns those in dir by chunk, and the newest of each chunk first.
func listSetAside(dir string) ([]setAside, error) {
	files, err := os.ReadDir(dir)
	var all []setAside
	for _, f := range files {
		tail, number, _ := strings.Cut(f.Name(), damagedSuffix)
		chunk, isTail := tailNumber(tail)
		n, _ := strconv.ParseUint(strings.TrimPrefix(number, "-"), 10, 32) // The name is compared below.
		if s := (setAside{chunk, max(n, 1)}); isTail && s.name() == f.Name() {
			all = append(all, s)
		}
	}
	slices.SortFunc(all, func(a, b setAside) int { return cmp.Or(cmp.Compare(a.chunk, b.chunk), cmp.Compare(b.n, a.n)) })
	return all, err
}

// setTailAside has keep copy or move a chunk's tail to a name that no earlier one has.
func setTailAside(dir string, chunk uint64, keep func(from, to string) error) error {
	all, err := listSetAside(dir)
	if err != nil {
		return err
	}
	next := setAside{chunk, 1}
	if i := slices.IndexFunc(all, func(s setAside) bool { return s.chunk == chunk }); i >= 0 {
		next.n = all[i].n + 1
	}
	return keep(filepath.Join(dir, tailName(chunk)), filepath.Join(dir, next.name()))
}

// leaveSetAside hides from readers what was set aside from a chunk on, since the log is to be cut there.
// An undamaged tail would lose those entries too, and nothing in a later chunk would contradict them.
func leaveSetAside(dir string, chunk uint64) error {
	all, err := listSetAside(dir)
	for _, s := range all {
		if path := filepath.Join(dir, s.name()); s.chunk >= chunk {
			err = errors.Join(err, durable.Rename(path, path+".left-"+rand.Text()[:8]))
		}
	}
	return err
}

// dropSetAside removes the files that hold nothing but entries of a sealed tail. Any that stay only take room.
func dropSetAside(dir string, sealed *tail) {
	all, _ := listSetAside(dir)
	for _, s := range all {
		if path := filepath.Join(dir, s.name()); s.chunk == sealed.first/segment.ChunkSize && sealed.covers(path) {
			_ = durable.Remove(path)
		}
	}
}

// covers reports whether t has the entry of every intact frame in a file.
func (t *tail) covers(path string) bool {
	f, _, err := segment.OpenRegular(path)
	if err != nil {
		return false
	}
	defer f.Close()
	covered := true
	err = scanTail(upTo(f, math.MaxInt64), t.first/segment.ChunkSize, func(f frame) {
		if leaf, err := t.nodes.Hash(0, t.first+uint64(f.position)); f.intact && (err != nil || leaf != merkle.Leaf(f.entry)) {
			covered = false
		}
	})
	return covered && err == nil
}

// addSetAside fills the copy's tails from those that were set aside, within what is left of the limits.
func (c *Copy) addSetAside(left *tailLimits) error {
	all, err := listSetAside(c.dir)
	for _, s := range all {
		t := c.tails[s.chunk]
		if t == nil {
			if _, held, _ := c.segments.Roots(s.chunk / segment.Chunks); held[s.chunk%segment.Chunks] {
				continue // As a tail, an old branch would overrule the segment.
			}
		}
		aside, _, err := left.open(filepath.Join(c.dir, s.name()), s.chunk)
		if err != nil {
			c.unread = append(c.unread, err)
		}
		switch {
		case aside == nil && errors.Is(err, ErrTailLimit):
			return nil
		case aside == nil:
		case t == nil:
			c.tails[s.chunk], aside.isSetAside = aside, true
		default:
			t.fillFrom(aside)
		}
	}
	return err
}

// fillFrom takes the frames that t lacks from an older file, unless the log has since left that file's branch.
func (t *copiedTail) fillFrom(older *copiedTail) {
	for i, p := range older.entries[:min(len(older.entries), len(t.entries))] {
		if ours := t.entries[i]; p.intact && ours.intact && p.sum != ours.sum {
			_ = older.files[0].Close() // It was only read.
			return
		}
	}
	if len(t.files) == 1 && !t.isSetAside {
		t.inUse = slices.Clone(t.entries)
	}
	t.entries = append(t.entries, make([]place, max(0, len(older.entries)-len(t.entries)))...)
	for i, p := range older.entries {
		if ours := t.entries[i]; p.offset != 0 && (ours.offset == 0 || p.intact && !ours.intact) {
			p.file = uint8(len(t.files))
			t.entries[i] = p
		}
	}
	t.files = append(t.files, older.files[0])
}

// withSetAside returns copies that need to supply only what is damaged in this log's own
// directory, if what was set aside there reaches size.
func (l *Log) withSetAside(from Copies, size uint64) (mended Copies, ok bool) {
	if all, _ := listSetAside(l.dir); len(all) == 0 {
		return mended, false
	}
	own, err := OpenCopy(l.dir)
	if err != nil || own.Size() < size {
		return mended, false
	}
	damage := own.TailDamage()
	mended.Near = []Source{own}
	for _, src := range from.Near {
		mended.Near = append(mended.Near, patched{own, damage, src})
	}
	for _, peer := range from.Peers {
		mended.Peers = append(mended.Peers, func(ctx context.Context) Source { return patched{own, damage, peer(ctx)} })
	}
	return mended, true
}

// patched is a copy whose damaged entries come from another.
type patched struct {
	*Copy
	damage []Range
	other  Source
}

// Hashes prefers the other copy's, since a hash above damage may be wrong.
func (p patched) Hashes(level int, first uint64, count int) ([]merkle.Hash, error) {
	if hashes, err := p.other.Hashes(level, first, count); err == nil {
		return hashes, nil
	}
	return p.Copy.Hashes(level, first, count)
}

func (p patched) Read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	out, err := p.Copy.Read(first, count, buf)
	if errors.Is(err, segment.ErrLimit) {
		return out, err
	}
	for _, r := range p.damage {
		from, end := max(r.First, first), min(r.End, first+uint64(count))
		if from >= end {
			continue
		}
		theirs, fault := p.other.Read(from, int(end-from), &segment.Buffer{Limit: buf.Limit})
		if node, isLive := p.other.(Live); isLive && fault != nil { // Its own damage may come earlier.
			theirs, fault = node.WholeDisk().Read(from, int(end-from), &segment.Buffer{Limit: buf.Limit})
		}
		for i, e := range theirs {
			if e != nil {
				out[from-first+uint64(i)] = e
			}
		}
		if fault != nil {
			return out, fault
		}
	}
	if _, missing := firstMissing(out, first, p.holes); missing {
		return out, err
	}
	return out, nil
}
