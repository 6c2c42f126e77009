package tiles

import (
	"cmp"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"strconv"
	"time"

	"filippo.io/torchwood"

	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/internal/store/archive/logstore"
	"meridian.example/cadastre/internal/store/archive/segment"
)

// A node shows that it still holds a chunk by hashing it under the caller's nonce. No stored
// hash helps with that, and whoever has the same entries can check it with no download.

const (
	// HoldingPath takes the number of the first chunk that is asked about.
	HoldingPath = "tile/holding/"

	// Anyone may ask, so only holdingTurns calls are at work at once. Each waits holdingTime at most
	// for its turn, and begins no further chunk after as long again.
	holdingTurns = 2
	holdingTime  = 2 * time.Second
)

// A Challenge is a question about chunks that nobody has answered before.
type Challenge struct {
	Nonce [32]byte
	// Stored asks about the bytes on the disk, which takes a fifth of the time that decoding them does.
	// Only a node that has encoded a chunk as the caller's copy has can answer that.
	Stored bool
	// Words is how many bytes of the segment's dictionary go with those. A copy may have only the start of a node's.
	Words int
}

// NewChallenge returns one with a random nonce.
func NewChallenge(stored bool) Challenge {
	c := Challenge{Stored: stored}
	rand.Read(c.Nonce[:])
	return c
}

// A HoldingProof is the SHA-256 of a nonce and a chunk. Zero stands for none.
type HoldingProof [sha256.Size]byte

// OfStored returns what gives the proofs for the chunks of segment n as they are stored, by their numbers and hashes.
func (c Challenge) OfStored(disk *segment.Dir, n uint64) func(chunk uint64, root merkle.Hash) HoldingProof {
	words, err := disk.Dictionary(n)
	start, packed := c.over(words[:min(c.Words, len(words))]), new(segment.Packed)
	return func(chunk uint64, root merkle.Hash) HoldingProof {
		if err != nil || disk.Pack(chunk, root, packed) != nil {
			return HoldingProof{}
		}
		return hashOfBoth(start, packed.Blocks)
	}
}

// OfPacked returns the proof for a chunk as it is stored, if Words is the length of its own.
func (c Challenge) OfPacked(p *segment.Packed) HoldingProof {
	return hashOfBoth(c.over(p.Words), p.Blocks)
}

func (c Challenge) over(words []byte) [sha256.Size]byte { return hashOfBoth(c.Nonce, words) }

func hashOfBoth(start [sha256.Size]byte, rest []byte) [sha256.Size]byte {
	h := sha256.New()
	h.Write(start[:])
	h.Write(rest)
	return [sha256.Size]byte(h.Sum(nil))
}

// OfEntries returns the proof for a chunk whose blocks read gives, or zero if one of its entries is nil.
func (c Challenge) OfEntries(chunk uint64, read func(first uint64, count int) [][]byte) HoldingProof {
	h := sha256.New()
	h.Write(c.Nonce[:])
	var bundles []byte
	total := 0
	for first := chunk * segment.ChunkSize; first < (chunk+1)*segment.ChunkSize; first += segment.BlockSize {
		entries := read(first, segment.BlockSize)
		if len(entries) != segment.BlockSize {
			return HoldingProof{}
		}
		for _, e := range entries {
			var err error
			// No own copy keeps a larger chunk, so only a flood would ask about one.
			if bundles, err = torchwood.AppendTileEntry(bundles, e); err != nil || e == nil || total+len(e) > segment.MaxHeld {
				return HoldingProof{}
			}
			if total += len(e); len(bundles) > 32<<10 {
				h.Write(bundles)
				bundles = bundles[:0]
			}
		}
	}
	h.Write(bundles)
	return HoldingProof(h.Sum(nil))
}

// holding replies with the proofs of some chunks, or of as many of them as there is time for.
func (h handler) holding(w http.ResponseWriter, r *http.Request) {
	first, badFirst := strconv.ParseUint(r.PathValue("chunk"), 10, 64)
	count, badCount := strconv.ParseUint(r.FormValue("count"), 10, 64)
	nonce, badNonce := hex.DecodeString(r.FormValue("nonce"))
	words, badWords := strconv.ParseUint(cmp.Or(r.FormValue("words"), "0"), 10, 31)
	if errors.Join(badFirst, badCount, badNonce, badWords) != nil || len(nonce) != len(Challenge{}.Nonce) ||
		first >= logstore.MaxSize/segment.ChunkSize || count == 0 || count > segment.Chunks-first%segment.Chunks {
		http.Error(w, "give a chunk's number, a count that stays within its segment, and a nonce of 32 bytes in hexadecimal", http.StatusBadRequest)
		return
	}
	select {
	case h.holdingTurns <- struct{}{}:
		defer func() { <-h.holdingTurns }()
	case <-time.After(holdingTime):
		http.Error(w, "this node is hashing its log for others; ask again later", http.StatusTooManyRequests)
		return
	}
	prove := h.prover(Challenge{[32]byte(nonce), r.Form.Has("words"), int(words)}, first/segment.Chunks)
	var proofs []byte
	for n, began := first, time.Now(); n < first+count && (n == first || time.Since(began) < holdingTime); n++ {
		proof := prove(n)
		proofs = append(proofs, proof[:]...)
	}
	reply(w, "application/octet-stream", "no-store", proofs)
}

// prover returns what answers a challenge for the chunks of segment n.
func (h handler) prover(c Challenge, n uint64) func(chunk uint64) HoldingProof {
	if !c.Stored {
		buf := new(segment.Buffer)
		return func(chunk uint64) HoldingProof {
			return c.OfEntries(chunk, func(first uint64, count int) [][]byte {
				entries, _ := h.log.Read(first, count, buf) // A log checks what it reads, and leaves nil what it lacks.
				return entries
			})
		}
	}
	disk, isOnDisk := h.log.(logstore.OnDisk)
	if !isOnDisk {
		return func(uint64) HoldingProof { return HoldingProof{} }
	}
	prove := c.OfStored(disk.Segments(), n)
	return func(chunk uint64) HoldingProof {
		root, _ := h.log.Hash(segment.ChunkLevel, chunk) // no chunk claims a zero hash
		return prove(chunk, root)
	}
}

// AskHolding returns a node's proofs for the first of count chunks, and for as many of the rest as it had time for.
func (c *Client) AskHolding(challenge Challenge, first uint64, count int) (proofs []HoldingProof, _ error) {
	const size = len(HoldingProof{})
	path := fmt.Sprintf("%s%d?count=%d&nonce=%x", HoldingPath, first, count, challenge.Nonce)
	if challenge.Stored {
		path += fmt.Sprint("&words=", challenge.Words)
	}
	body, err := c.get(c.ctx, path, int64(count*size))
	if err != nil {
		return nil, err
	}
	if len(body) == 0 || len(body)%size != 0 {
		return nil, fmt.Errorf("%s%s has %d bytes", c.prefix, path, len(body))
	}
	for ; len(body) > 0; body = body[size:] {
		proofs = append(proofs, HoldingProof(body))
	}
	return proofs, nil
}

// heldPath is what releases up to 0.15.0 ask about each block. Without it they would download the log.
const heldPath = "tile/held/"

func (h handler) held(w http.ResponseWriter, r *http.Request) {
	n, err := strconv.ParseUint(r.PathValue("block"), 10, 64)
	if err != nil || n >= logstore.MaxSize/segment.BlockSize {
		http.Error(w, "no such block", http.StatusNotFound)
		return
	}
	if _, err := cut(h.log, n*segment.BlockSize, segment.BlockSize, 0); err != nil {
		refuse(w, err)
		return
	}
	reply(w, "text/plain; charset=utf-8", "no-store", []byte("held\n"))
}
