package history

import (
	"strconv"
	"strings"
)

// A vocabulary writes the values of fields. Its words are made up from the
// seed, and are mixed with numbers, so values compress about as well as the
// names and addresses of a real registry and no better.
type vocabulary struct {
	seed  uint64
	words []word
	// even makes every word as likely as any other, so that values hardly repeat.
	even bool
}

// A word is kept in place, since following a pointer costs more than copying it.
type word struct {
	length  uint8
	letters [15]byte
}

const vocabularySize = 1 << 16

var (
	onsets  = strings.Fields("b c d f g h j k l m n p qu r s t v w x z br ch cl cr dr fl gr pl pr sh st tr")
	vowels  = strings.Fields("a a e e i i o o u ia io ei ou ã é í ó")
	codas   = append(strings.Fields("l m n r s x nt st"), make([]string, 12)...)
	trades  = strings.Fields("Telecom Internet Networks Hosting Digital Fibra Datos Servicios Bank Labs Radio Cloud")
	forms   = strings.Fields("S.A. Ltda S.R.L. Inc. Coop. Ltd S.A.S. Eireli")
	streets = strings.Fields("Av. Rua Calle Road Carrera Plaza Km Jr.")
	domains = strings.Fields(".example .net.example .com.example .org.example")
)

func newVocabulary(seed uint64) *vocabulary {
	r := newRandom(seed, streamWords, 0)
	v := &vocabulary{seed: seed, words: make([]word, vocabularySize)}
	for i := range v.words {
		var text string
		for range r.between(2, 3) {
			text += onsets[r.below(len(onsets))] + vowels[r.below(len(vowels))]
		}
		text = strings.ToUpper(text[:1]) + text[1:] + codas[r.below(len(codas))]
		v.words[i].length = uint8(copy(v.words[i].letters[:], text))
	}
	return v
}

// value appends the nth value, which depends on nothing but the seed and n.
// Values average about 30 bytes; one in 64 is a remark of up to about 1,000.
func (v *vocabulary) value(b []byte, n uint64) []byte {
	r := newRandom(v.seed, streamText, n)
	switch style := r.below(64); {
	case style == 0:
		b = v.word(b, &r)
		for range 8 + r.skewed(r.skewed(120)+1) {
			b = v.word(append(b, ' '), &r)
		}
	case style < 24: // an organization
		b = v.word(append(v.word(b, &r), ' '), &r)
		b = pick(append(pick(append(b, ' '), &r, trades), ' '), &r, forms)
	case style < 40: // a street address
		b = v.word(append(pick(b, &r, streets), ' '), &r)
		b = strconv.AppendInt(append(b, ' '), int64(1+r.skewed(9999)), 10)
		b = v.word(append(b, ", "...), &r)
	case style < 52: // a network's name
		b = pick(append(v.word(b, &r), '-'), &r, trades)
		b = strconv.AppendInt(append(b, "-NET-"...), int64(r.skewed(99999)), 10)
	default: // a name server
		b = strconv.AppendInt(append(b, "ns"...), int64(r.between(1, 4)), 10)
		b = v.word(append(v.word(append(b, '.'), &r), '.'), &r)
		b = pick(b, &r, domains)
	}
	return b
}

// Values returns the text that histories put in fields: the nth value, which
// depends on nothing but the seed and n.
func Values(seed uint64) func(n uint64) string { return newVocabulary(seed).text }

// text returns the nth value.
func (v *vocabulary) text(n uint64) string {
	var buf [128]byte
	return string(v.value(buf[:0], n))
}

func (v *vocabulary) word(b []byte, r *random) []byte {
	n := r.skewed(r.skewed(len(v.words)) + 1)
	if v.even {
		n = r.below(len(v.words))
	}
	w := &v.words[n]
	return append(b, w.letters[:w.length]...)
}

func pick(b []byte, r *random, from []string) []byte {
	return append(b, from[r.skewed(len(from))]...)
}
