package dense

import (
	"bytes"
	"cmp"
	"maps"
	"math/rand/v2"
	"slices"
	"strconv"

	"github.com/klauspost/compress/zstd"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/base/packing"
)

// A table lists strings, the commonest first.
type table struct {
	list []string
	rank map[string]int
}

func (t *table) add(b []byte) {
	if t.rank == nil {
		t.rank = map[string]int{}
	}
	if n, ok := t.rank[string(b)]; ok && n > 1<<30 {
		return
	}
	t.rank[string(b)]++
}

// sort turns the counts into ranks. Those of about one count go in the order of their bytes, which compresses.
func (t *table) sort() {
	coarse := func(n int) int {
		if n < 1<<12 {
			for step := 1; n >= 4*step; step *= 2 {
				n &^= step
			}
		}
		return n
	}
	t.list = slices.SortedFunc(maps.Keys(t.rank), func(a, b string) int { return cmp.Or(coarse(t.rank[b])-coarse(t.rank[a]), cmp.Compare(a, b)) })
	for i, s := range t.list {
		t.rank[s] = i
	}
}

func (t *table) append(b []byte) []byte {
	b = appendUint(b, uint64(len(t.list)))
	last, rests := "", []byte{}
	for _, s := range t.list {
		same := 0
		for same < min(len(s), len(last)) && s[same] == last[same] {
			same++
		}
		b, rests, last = appendUint(b, uint64(same)), codec.AppendBytes(rests, []byte(s[same:])), s
	}
	return append(b, rests...)
}

func (t *table) read(r *codec.Reader) {
	same := make([]uint64, r.Uint())
	for i := range same {
		same[i] = r.Uint()
	}
	last := ""
	for _, n := range same {
		last = last[:n] + string(r.Bytes())
		t.list = append(t.list, last)
	}
}

func class(b byte) int {
	switch {
	case b >= 0x80 || b|32 >= 'a' && b|32 <= 'z':
		return 0
	case b >= '0' && b <= '9':
		return 1
	}
	return 2
}

// cutToken takes a word, a number or the marks between them.
func cutToken(b []byte) (token, rest []byte, isNumber bool) {
	n, kind := 1, class(b[0])
	for n < len(b) && class(b[n]) == kind {
		n++
	}
	return b[:n], b[n:], kind == 1 && n < 18 && (b[0] != '0' || n == 1)
}

func (t *table) addText(b []byte) {
	for len(b) > 0 {
		token, rest, isNumber := cutToken(b)
		if b = rest; !isNumber {
			t.add(token)
		}
	}
}

const (
	tokenEnd = iota
	tokenNumber
	tokenRare
	firstCommon
	commonTokens = 64 - firstCommon
)

// A text is the model of values: each token is one of the commonest, or else a number or a rank, by the tokens before it.
type text struct {
	next    [1 << 12][64]prob
	rare    [64]number
	numbers [64]number
}

func (c *coder) text(m *text, words *table, field int, dst, b []byte) []byte {
	for history := uint32(field + 1); ; {
		symbol, value := uint64(tokenEnd), uint64(0)
		if len(b) > 0 {
			token, rest, isNumber := cutToken(b)
			if b = rest; isNumber {
				symbol = tokenNumber
				value, _ = strconv.ParseUint(string(token), 10, 64)
			} else if value = uint64(words.rank[string(token)]); value < commonTokens {
				symbol = firstCommon + value
			} else {
				symbol = tokenRare
			}
		}
		switch symbol = c.tree(m.next[history&(1<<24-1)*0x9e3779b1>>20][:], 6, symbol); symbol {
		case tokenEnd:
			return dst
		case tokenNumber:
			dst = strconv.AppendUint(dst, c.number(&m.numbers[history&63], value), 10)
		case tokenRare:
			dst = append(dst, words.list[c.number(&m.rare[history&63], value)]...)
		default:
			dst = append(dst, words.list[symbol-firstCommon]...)
		}
		history = history<<6 | uint32(symbol)
	}
}

// CompareText returns what some values take in blocks of today's size and level, and in chunks of this coding.
func CompareText(values [][]byte) map[string]float64 {
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	var words table
	for _, v := range values {
		words.addText(v)
	}
	words.sort()
	sums := map[string]float64{"values": float64(len(values)), "dense": float64(len(packing.PackTight(words.append(nil))))}
	best, _ := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithAllLitEntropyCompression(true))
	for block := range slices.Chunk(values, 1800) {
		joined := bytes.Join(block, []byte{0})
		sums["plain"] += float64(len(joined))
		sums["today"] += float64(len(best.EncodeAll(joined, nil)))
	}
	for chunk := range slices.Chunk(values, 32*1800) {
		c, m := newWriter(nil), new(text)
		for _, v := range chunk {
			c.text(m, &words, 0, nil, v)
		}
		sums["dense"] += float64(len(c.finish()))
	}
	return sums
}
