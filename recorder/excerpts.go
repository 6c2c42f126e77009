package main

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/bits"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/klauspost/compress/zstd"

	"meridian.example/cadastre/api"
)

const chunkSize = 1 << 16

// An excerpt is one server's reply to /v1/excerpt, for a cell or else a holder. It speaks for the entries from First on, and below End.
type excerpt struct {
	Server           string
	Seen             int64
	Cell, Of         int
	Size, First, End uint64
	Leaves           map[uint64]hash
	Roots            []hash // as each part's hashes give it
}

func (x *excerpt) String() string {
	return fmt.Sprintf("%s's excerpt at %s for cell %d or holder %d, from %d to %d of %d", x.Server, clock(x.Seen), x.Cell, x.Of, x.First, x.End, x.Size)
}

func uints(b []byte, values ...uint64) []byte {
	for _, v := range values {
		b = binary.AppendUvarint(b, v)
	}
	return b
}

func (l *load) keepAskingForExcerpts(ctx context.Context) {
	for ; ctx.Err() == nil; waitAbout(.1, .5) {
		head, first := l.first().Head(), l.anyIndex()
		at := head.Number
		if first >= at.Size {
			continue
		}
		count := 1 + rand.Uint64N(min(at.Size-first, chunkSize-first%chunkSize))
		server, query := anyOf(l.c.replicas), minimum(at)
		if rand.IntN(3) == 0 {
			server, query = pick(l.c.mirrors), fmt.Sprintf("root=%x", head.Tree.Root[:])
		}
		disk := server.disk.Load()
		x := &excerpt{Server: server.name, Cell: -1, Of: 1 + rand.IntN(holders), Size: at.Size, First: first, End: first, Leaves: map[uint64]hash{}}
		want := append([]byte{0}, l.Holders[x.Of][:]...)
		if rand.IntN(2) == 0 {
			x.Cell = pick([]int{skewed(cells), marketCells + skewed(cells-marketCells)})
			r := numbers(x.Cell, x.Cell)
			want = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32([]byte{1, 4}, uint32(r.First.Lo)), uint32(r.Last.Lo))
		}
		request := append(uints(nil, at.Size, 1, first, count, 1, first, count), want...)
		reply, _, err := fetch(5*time.Second, server.url()+api.PathExcerpt+"?"+query, request)
		if err != nil || server.lying || server.role == "mirror" && disk != server.disk.Load() { // It may be away, behind, or of an earlier release.
			continue
		}
		if x.Seen = now(); x.read(reply) != nil || x.End > first+count {
			l.found("Excerpts", "excerpt-malformed", "%s: %.100x", x, reply)
		}
		l.count("excerpts-from-a-" + server.role)
		add(l.record, &l.Excerpts, x)
	}
}

var frames, _ = zstd.NewReader(nil) // which fails only for a bad option

// read takes the parts of a reply, as docs/spec/answers.md gives them.
func (x *excerpt) read(reply []byte) error {
	var failed error
	number := func(b *bytes.Buffer) uint64 {
		v, err := binary.ReadUvarint(b)
		failed = errors.Join(failed, err)
		return v
	}
	for rest := bytes.NewBuffer(reply); rest.Len() >= 4 && failed == nil; {
		part := bytes.NewBuffer(rest.Next(int(binary.BigEndian.Uint32(rest.Next(4)))))
		if part.Len() == 0 {
			continue
		}
		if number(part) != x.End {
			return errors.New("a part is not the start of what is left")
		}
		next := x.End
		if x.End += number(part); part.Len() == 0 {
			continue
		}
		text, err := frames.DecodeAll(part.Next(int(number(part))), nil)
		if err != nil {
			return err
		}
		var indexes []uint64
		for entries := bytes.NewBuffer(text); entries.Len() > 0 && failed == nil; next++ {
			next += number(entries)
			x.Leaves[next], indexes = leafHash(entries.Next(int(number(entries)))), append(indexes, next)
		}
		x.Roots = append(x.Roots, x.rootOf(0, x.Size, indexes, part))
	}
	return failed
}

// rootOf hashes the subtree of the entries from first on and below end. It is zero or false if hashes are lacking.
func (x *excerpt) rootOf(first, end uint64, indexes []uint64, hashes io.Reader) (root hash) {
	if len(indexes) == 0 {
		_, _ = io.ReadFull(hashes, root[:])
		return root
	}
	if end-first == 1 {
		return x.Leaves[first]
	}
	middle := first + 1<<(bits.Len64(end-first-1)-1)
	n, _ := slices.BinarySearch(indexes, middle)
	left := x.rootOf(first, middle, indexes[:n], hashes)
	return nodeHash(left, x.rootOf(middle, end, indexes[n:], hashes))
}

func (c *checker) checkExcerpt(x *excerpt) {
	if slices.ContainsFunc(x.Roots, func(root hash) bool { return root != c.tree.root(x.Size) }) {
		c.violate("Excerpts", "excerpt-unproven", "%s", x)
	}
	all := c.ofHolder[x.Of]
	if x.Cell >= 0 {
		all = c.ofCell[x.Cell]
	}
	from, _ := slices.BinarySearch(all, x.First)
	to, _ := slices.BinarySearch(all, x.End)
	if got, want := slices.Sorted(maps.Keys(x.Leaves)), slices.Compact(slices.Clone(all[from:to])); !slices.Equal(got, want) {
		c.violate("Excerpts", "wrong-excerpt", "%s: %d entries, not %d: %v, not %v", x, len(got), len(want), got[:min(len(got), 30)], want[:min(len(want), 30)])
	}
}
