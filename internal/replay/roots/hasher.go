package roots

import (
	"crypto/sha256"
	"math"
	"slices"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/multihash"
)

// A hasher is one core's memory. It lists the hashes that a small subtree needs, and then works out those of one height together.
type hasher struct {
	rows multihash.Rows
	// hashes are known or owed. Place 0 stands for none.
	hashes []Hash
	// marks has one timeline after another.
	marks []mark
	// byHeight has the hashes that are owed. Each needs only those of lower nodes.
	byHeight [][]job
	// overlong is the place for a message that no row takes.
	overlong multihash.Row
	// names are the keys of the nodes that the jobs are for.
	names []label
	keys  keys
	// branches and forks are those that were written.
	branches []visitedBranch
	forks    []visitedFork

	pages *pages
	// shelved is a page on its way to or from the disk.
	shelved []byte

	walking [fewWrites]walker
	warmed  byte // only keeps the compiler from dropping the reads that warm the cache
}

// A mark is a version whose hash is at a place of the hasher's.
type mark struct{ place, from uint32 }

// A timeline is where a history begins among the marks. It ends with one from never.
type timeline int

const (
	never = math.MaxUint32
	// absent is the timeline of what does not exist in the window.
	absent timeline = 0
)

// A job is to hash one version of the node with a name. The others are places.
type job struct{ name, out, value, low, high uint32 }

func (h *hasher) begin() {
	h.hashes, h.marks = append(h.hashes[:0], Hash{}), append(h.marks[:0], mark{}, mark{from: never})
	h.names, h.keys = h.names[:0], h.keys[:0]
}

// name returns the number by which jobs know a key.
func (h *hasher) name(l *label, long keys) uint32 {
	h.names = append(h.names, h.keys.copyOf(l, long))
	return uint32(len(h.names) - 1)
}

// constant returns the timeline of a hash that does not change.
func (h *hasher) constant(place uint32) timeline {
	h.marks = append(h.marks, mark{place: place}, mark{from: never})
	return timeline(len(h.marks) - 2)
}

// lastPlace is that of the last version in the newest timeline.
func (h *hasher) lastPlace() uint32 { return h.marks[len(h.marks)-2].place }

// oweLeaf returns the place for the hash of a leaf, given that of its value.
func (h *hasher) oweLeaf(name, value uint32) uint32 {
	out := h.known(&Hash{})
	h.reach(0)
	h.byHeight[0] = append(h.byHeight[0], job{name: name, out: out, value: value})
	return out
}

func (h *hasher) reach(height int) {
	for len(h.byHeight) <= height {
		h.byHeight = append(h.byHeight, nil)
	}
}

// known returns a place with this hash, which may be nil.
func (h *hasher) known(hash *Hash) uint32 {
	if hash == nil {
		return 0
	}
	h.hashes = append(h.hashes, *hash)
	return uint32(len(h.hashes) - 1)
}

func (h *hasher) end(line timeline) *history {
	marks := h.marks[line : len(h.marks)-1]
	all := newHistory(len(marks))
	versions := *all
	for i, m := range marks {
		versions[i].hash, versions[i].from = h.hashes[m.place], m.from
	}
	return all
}

func oneIf(b bool) int {
	if b {
		return 1
	}
	return 0
}

// merge gives a node a version whenever its value or a child has a new one.
func (h *hasher) merge(name uint32, height int, before uint32, value, low, high timeline) timeline {
	h.reach(height)
	line := timeline(len(h.marks))
	marks, jobs, next := append(h.marks, mark{place: before}), h.byHeight[height], uint32(len(h.hashes))
	for {
		a, b, c := marks[value+1].from, marks[low+1].from, marks[high+1].from
		now := min(a, b, c)
		if now == never {
			break
		}
		value, low, high = value+timeline(oneIf(a == now)), low+timeline(oneIf(b == now)), high+timeline(oneIf(c == now))
		own, left, right := marks[value].place, marks[low].place, marks[high].place
		place := left | right
		if own != 0 || min(left, right) != 0 {
			// Field by field: a processor stalls when it copies a struct that it has just written.
			jobs = append(jobs, job{})
			j := &jobs[len(jobs)-1]
			j.name, j.out, j.value, j.low, j.high = name, next, own, left, right
			place, next = next, next+1
		}
		marks = append(marks, mark{place, now})
	}
	h.marks, h.byHeight[height] = append(marks, mark{from: never}), jobs
	h.hashes = slices.Grow(h.hashes, int(next)-len(h.hashes))[:next]
	return line
}

// work works out the hashes that are owed.
func (h *hasher) work() {
	for height, jobs := range h.byHeight {
		for i := range jobs {
			j, hashes := &jobs[i], h.hashes
			parts := oneIf(j.value != 0) | oneIf(j.low != 0)<<1 | oneIf(j.high != 0)<<2
			h.writeMessage(&hashes[j.out], &h.names[j.name], h.keys, parts, &hashes[j.value], &hashes[j.low], &hashes[j.high])
		}
		h.rows.Flush()
		h.byHeight[height] = jobs[:0]
	}
}

// writeMessage gives h.rows the bytes that package trie hashes for a node. parts has a bit for each of the three hashes that exists.
func (h *hasher) writeMessage(sum *Hash, l *label, long keys, parts int, value, low, high *Hash) {
	const size = len(Hash{})
	head := l.headSize()
	second := head + size*(parts&1)
	third := second + size*(parts>>1&1)
	length, m := third+size*(parts>>2), &h.overlong
	if length <= multihash.LongestRow {
		m = h.rows.Next(length, sum)
	}
	l.writeHead(m, byte(parts), long)
	if parts&1 != 0 {
		codec.Copy32(m[head:], value[:])
	}
	// One that is absent is overwritten by the next, or lies past the end.
	codec.Copy32(m[second:], low[:])
	codec.Copy32(m[third:], high[:])
	if m == &h.overlong {
		*sum = sha256.Sum256(m[:length])
	}
}

// headSize counts the bytes of a message that come before the hashes.
func (l *label) headSize() int { return 3 + int(l.bits+7)/8 }

func (l *label) writeHead(m *multihash.Row, parts byte, long keys) {
	m[0], m[1], m[2] = parts, byte(l.bits>>8), byte(l.bits)
	if *(*[8]byte)(m[3:]) = l.bytes; l.bits > shortBits {
		copy(m[3:], l.longKey(long))
	}
}

func hashLeaf(n *node, long keys) Hash {
	var m multihash.Row
	n.label.writeHead(&m, 1, long)
	return sha256.Sum256(append(m[:n.label.headSize()], n.hash[:]...))
}
