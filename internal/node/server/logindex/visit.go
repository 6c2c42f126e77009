package logindex

import (
	"bytes"
	"errors"
	"io"
	"math/bits"
	"runtime"

	"meridian.example/cadastre/history"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/crypto/multihash"
	"meridian.example/cadastre/internal/store/archive/excerpt"
	"meridian.example/cadastre/internal/store/archive/segment"
)

const (
	blocksInChunk = segment.ChunkSize / segment.BlockSize
	// mostLoaded is the bytes of entries after which a visit serves what it has, before it reads on. A usual chunk has under half.
	mostLoaded = 32 << 20
	// mostFiltered is how many wanted subjects are worth a look at the fine filter. More are in nearly every block.
	mostFiltered = 1024
	// mostMatches ends the ride of one whose subjects overlap so much that it would hold up the rest.
	mostMatches = 16 * segment.ChunkSize
)

// A visit reads one chunk for some riders. It reuses its memory for the next.
type visit struct {
	*Index
	chunk   excerpt.Span
	buffers [blocksInChunk]segment.Buffer
	// blocks are those that are loaded, and named is what their entries name.
	blocks  [blocksInChunk][][]byte
	named   names
	hasTurn bool // at large blocks

	scanner history.Scanner
	fine    [2 * segment.ChunkSize]byte
	// taken has a bit for each entry of the chunk, while a rider's are gathered.
	taken  [segment.ChunkSize / 64]uint64
	tiles  [segment.ChunkSize / segment.TileSize]tile
	hasher multihash.Queue
}

// serve gives each rider as much of what it lacks of a chunk as it has room for. It fails if the log does not have that.
func (v *visit) serve(chunk uint64, seats []seat) error {
	v.chunk = excerpt.Chunk(chunk)
	needed, end := v.neededBlocks(chunk, seats)
	for first := v.chunk.First; first < end; {
		loaded, size, err := v.load(needed, excerpt.Span{First: first, End: end})
		for i := range seats {
			v.serveOne(&seats[i], loaded)
		}
		if clear(v.blocks[:]); size > mostLoaded/2 {
			clear(v.buffers[:])
		}
		if v.hasTurn {
			<-v.large
			v.hasTurn = false
		}
		if first = loaded.End; err != nil {
			return err
		}
	}
	return nil
}

// neededBlocks has a bit for each that may have a wanted entry. No rider lacks any from end on.
func (v *visit) neededBlocks(chunk uint64, seats []seat) (needed uint32, end uint64) {
	var subjects []span
	for _, s := range seats {
		end = max(end, s.span.End)
		for _, w := range s.wants {
			if within := w.Within(s.span); !within.IsEmpty() {
				first, last := within.First%segment.ChunkSize/segment.BlockSize, (within.End-1)%segment.ChunkSize/segment.BlockSize
				if needed |= uint32(uint64(2)<<last - 1<<first); len(subjects) <= mostFiltered {
					subjects = append(subjects, spanOf(w.Subject))
				}
			}
		}
	}
	if needed == 0 || len(subjects) > mostFiltered {
		return needed, end
	}
	f, _, err := segment.OpenRegular(v.finePath(chunk))
	if err != nil {
		return needed, end
	}
	defer f.Close()
	hash, err := v.log.Hash(segment.ChunkLevel, chunk)
	if err != nil {
		return needed, end
	}
	n, _ := io.ReadFull(f, v.fine[:]) // what is cut short fails its checksum
	return needed & blocksThatMayName(v.fine[:n], owner(v.finePath(chunk), hash), new(sorter).union(subjects)), end
}

// load reads the needed blocks of as much of a span as fits in memory, and returns how much that is.
func (v *visit) load(needed uint32, s excerpt.Span) (loaded excerpt.Span, size int, err error) {
	v.named.reset()
	defer v.named.arrange()
	for i := range v.tiles {
		v.tiles[i].state = unhashed
	}
	for loaded = (excerpt.Span{First: s.First, End: s.First}); loaded.End < s.End && size <= mostLoaded; {
		first, n := loaded.End, loaded.End%segment.ChunkSize/segment.BlockSize
		count := min(segment.BlockSize, s.End-first)
		if needed>>n&1 == 1 {
			if v.blocks[n], err = v.read(first, int(count), &v.buffers[n]); err != nil {
				v.blocks[n] = nil
				return loaded, size, err
			}
			for i, logged := range v.blocks[n] {
				size += len(logged)
				for subject := range v.scanner.Subjects(logged) {
					v.named.add(spanOf(subject), uint16(first+uint64(i)))
				}
			}
			runtime.Gosched() // a lookup that waits for a core goes first
		}
		loaded.End += count
	}
	return loaded, size, nil
}

// read waits for a turn if the block is a large one.
func (v *visit) read(first uint64, count int, buf *segment.Buffer) ([][]byte, error) {
	buf.Limit, buf.Strict = largeBlock, true
	entries, err := v.log.Read(first, count, buf)
	if !errors.Is(err, segment.ErrLimit) {
		return entries, err
	}
	if !v.hasTurn {
		v.large <- struct{}{}
		v.hasTurn = true
	}
	return v.log.Read(first, count, new(segment.Buffer))
}

func (v *visit) entry(index uint64) []byte {
	return v.blocks[index%segment.ChunkSize/segment.BlockSize][index%segment.BlockSize]
}

func (v *visit) serveOne(s *seat, loaded excerpt.Span) {
	todo := s.span.Within(loaded)
	if todo.IsEmpty() || todo.First != s.span.First || !s.mayGoOn() { // It may have had no room for earlier blocks.
		return
	}
	found, matches := v.find(s.wants, todo)
	work := len(s.wants)*workOfWant + matches*workOfMatch
	if matches > mostMatches {
		s.give(todo, nil, work)
		return
	}
	for isFirst := true; s.span.First < todo.End && (isFirst || s.mayGoOn()); isFirst, work = false, 0 {
		count, size := 0, 0
		for ; count < min(len(found), excerpt.PartEntries) && size < excerpt.PartBytes; count++ {
			size += len(found[count].Bytes)
		}
		part := excerpt.Part{Span: excerpt.Span{First: s.span.First, End: todo.End}, Entries: found[:count], OnlyIndexes: s.onlyIndexes}
		if found = found[count:]; len(found) > 0 {
			part.End = found[0].Index
		}
		if !s.onlyIndexes {
			work += count*workOfEntry + size/bytesPerWork
		}
		b, _ := part.Append(nil, v, s.size) // If the log lacks a hash, this is nil.
		s.give(part.Span, bytes.Clone(b), work)
		s.span.First, s.given = part.End, s.given+len(b)
	}
}

// find returns the wanted entries of a span that is loaded, in order. They are not all there if matches is over mostMatches.
func (v *visit) find(wants []excerpt.Want, s excerpt.Span) (found []excerpt.Entry, matches int) {
	for i := 0; i < len(wants) && matches <= mostMatches; i++ {
		w := &wants[i]
		within := w.Within(s)
		if within.IsEmpty() {
			continue
		}
		v.named.each(spanOf(w.Subject), func(place uint16) {
			index, word, bit := v.chunk.First+uint64(place), &v.taken[place/64], uint64(1)<<(place%64)
			// A span has only the first bits of an id or of an IPv6 address.
			if matches++; *word&bit == 0 && within.First <= index && index < within.End {
				if logged := v.entry(index); v.scanner.Concerns(logged, w.Subject) {
					*word |= bit
				} else {
					matches += len(logged) / 256 // a long one takes long to parse
				}
			}
		})
	}
	for i, word := range &v.taken {
		for ; word != 0; word &= word - 1 {
			index := v.chunk.First + uint64(64*i+bits.TrailingZeros64(word))
			found = append(found, excerpt.Entry{Index: index, Bytes: v.entry(index)})
		}
	}
	clear(v.taken[:])
	return found, matches
}

// A tile is the hashes inside one of the log's, which stores only its top. The root is at 1, and the children of n at 2n and 2n+1.
type tile struct {
	state int
	nodes [2 * segment.TileSize][32]byte
}

const (
	unhashed = iota
	hashed
	// unusable is a tile that is not loaded whole, or has a hole.
	unusable
)

// Hash implements merkle.Tree. Inside a loaded tile it spares the log from reading that again.
func (v *visit) Hash(level int, n uint64) (merkle.Hash, error) {
	if first := n << level; level < segment.TileLevel && v.chunk.First <= first && first < v.chunk.End {
		t := &v.tiles[first%segment.ChunkSize/segment.TileSize]
		if t.state == unhashed {
			v.hashTile(t, first-first%segment.TileSize)
		}
		if t.state == hashed {
			return t.nodes[(segment.TileSize+first%segment.TileSize)>>level], nil
		}
	}
	return v.log.Hash(level, n)
}

func (v *visit) hashTile(t *tile, first uint64) {
	t.state = unusable
	block, place := v.blocks[first%segment.ChunkSize/segment.BlockSize], int(first%segment.BlockSize)
	if len(block) < place+segment.TileSize {
		return
	}
	for i, logged := range block[place:][:segment.TileSize] {
		v.hasher.Add(&t.nodes[segment.TileSize+i], merkle.LeafPrefix, logged)
	}
	for row := segment.TileSize / 2; row > 0; row /= 2 {
		v.hasher.Flush()
		for n := row; n < 2*row; n++ {
			var pair [64]byte
			copy(pair[copy(pair[:], t.nodes[2*n][:]):], t.nodes[2*n+1][:])
			v.hasher.Add(&t.nodes[n], merkle.NodePrefix, pair[:])
		}
	}
	v.hasher.Flush()
	if top, err := v.log.Hash(segment.TileLevel, first/segment.TileSize); err == nil && top == t.nodes[1] {
		t.state = hashed
	}
}
