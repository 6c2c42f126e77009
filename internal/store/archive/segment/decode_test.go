package segment

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"slices"
	"testing"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/store/archive/logtest"
	"meridian.example/cadastre/internal/testenv"
)

// storedPlain is a block of uncompressed columns that claims all the room it may.
func storedPlain(columns [columnCount][]byte) []byte {
	var b []byte
	for _, column := range columns {
		b = appendColumn(b, column, nil, nil)
	}
	return append(binary.AppendUvarint(nil, maxDecoded(len(b))), b...)
}

// checkBlock compares the decoder with the plain one, and each Record with what
// the parser finds. It returns how many entries were described.
func checkBlock(t *testing.T, buf *Buffer, stored, words []byte, count int) (described int) {
	t.Helper()
	buf.stored = stored
	got, want := buf.Reset(count), make([][]byte, count)
	err, wantErr := decodeBlock(buf, words, 0, got), decodePlainly(stored, words, 0, want)
	if (err == nil) != (wantErr == nil) || !slices.EqualFunc(got, want, same) {
		t.Fatalf("block %x: the decoders differ (%v, %v)", stored, err, wantErr)
	}
	d := buf.block
	if d.begin(stored, words, maxStoredBlock) != nil {
		return 0
	}
	d.textIsValid = validValues(d.text)
	room := make([]byte, 0, d.room+spare)
	for range count {
		var r Record
		b, _ := d.next(room, &r)
		if b == nil {
			break
		}
		if _, seal := entry.ParseSeal(b); r.IsSeal && !seal {
			t.Fatalf("%x is described as a seal", b)
		}
		if r.Action != 0 {
			checkRecord(t, b, r, words)
			described++
		}
	}
	return described
}

func checkRecord(t *testing.T, b []byte, r Record, words []byte) {
	t.Helper()
	word, body := words[int(r.Word)*wordLen:], b[:len(b)-SignedLength]
	claimed := entry.Change{
		Context: entry.Hash(b[2:]), Stamp: r.Stamp,
		Op: &entry.RecordOp{
			Action: r.Action, Holder: entry.HolderID(word), Name: entry.Name{Kind: r.Kind, Range: r.Range},
			Addresses: r.Range, Fields: body[len(body)-int(r.FieldsLength):],
		},
		Signatures: []entry.Signature{{Key: [32]byte(word[32:]), Value: [64]byte(b[len(b)-64:])}},
	}
	parsed, err := entry.ParseChange(b)
	if err != nil || !same(claimed.Bytes(), b) || parsed.Op.(*entry.RecordOp).Name.Range != r.Range {
		t.Fatalf("%x is described as %+v; the parser says %v", b, r, err)
	}
}

func TestHostileColumnsDecodePlainlyAndDescribeOnlyWhatParses(t *testing.T) {
	testenv.Slow(t)
	const count = 24
	random, buf := rand.New(rand.NewPCG(1, 2)), new(Buffer)
	odd := []byte{0, 1, 2, 3, kindContext, kindDefine, kindForm, '\n', '\t', 32, 33, 34, 35, 66, 67, 131, 132, 'A', 'a', 0x7f, 0x80, 0xc3, 0xed, 0xff}
	described := 0
	for seed := range uint64(200) {
		e, entries := newBlockEncoder(), logtest.Mixed(seed, count)
		entries[count/2] = longEdit(random)
		described += checkBlock(t, buf, e.encode(nil, entries), e.words.data, count)
		for range 60 {
			columns := e.columns
			for range 1 + random.IntN(2) {
				i := random.IntN(columnCount)
				at, with := random.IntN(len(columns[i])+1), odd[random.IntN(len(odd)):][:1]
				if random.IntN(8) == 0 {
					with = slices.Repeat(with, random.IntN(12))
				}
				cut := min(at+random.IntN(2), len(columns[i]))
				if random.IntN(8) == 0 {
					cut = len(columns[i])
				}
				columns[i] = slices.Concat(columns[i][:at], with, columns[i][cut:])
			}
			checkBlock(t, buf, storedPlain(columns), e.words.data, count)
		}
	}
	if described < 200*count/2 {
		t.Errorf("only %d ordinary changes were described", described)
	}
}

// longEdit has a value near one of the lengths at which something changes.
func longEdit(random *rand.Rand) []byte {
	c, _ := entry.ParseChange(logtest.Mixed(0, 1)[0])
	value := slices.Repeat([]byte("x"), []int{64, 128, entry.MaxFieldValue}[random.IntN(3)]-random.IntN(5))
	op := c.Op.(*entry.RecordOp)
	op.Action, op.Fields = entry.CodeEditRecord, entry.Fields{}.With("a", string(value))
	return c.Bytes()
}

func TestValidValuesAgreesWithTheParser(t *testing.T) {
	check := func(at int, part ...byte) {
		text := bytes.Repeat([]byte("x"), 67)
		copy(text[at:], part)
		value := bytes.ReplaceAll(text, []byte{0}, []byte{' '})
		if want := (entry.Fields{}).With("a", string(value)).Check() == nil; validValues(text) != want {
			t.Fatalf("%x at %d should give %v", part, at, want)
		}
	}
	for pair := range 1 << 16 {
		first, second := byte(pair>>8), byte(pair)
		for _, at := range []int{3, 31, 63, 65} {
			check(at, first, second)
		}
		if first >= 0xe0 {
			for _, rest := range []string{"\x80", "\xbf\x80", "\x80\xc0", "\x80\x80\x80", "\x00\x80"} {
				check(30, append([]byte{first, second}, rest...)...)
			}
		}
	}
}

func FuzzColumns(f *testing.F) {
	e := newBlockEncoder()
	for _, n := range []int{3, 12, 40} {
		e.encode(nil, logtest.Mixed(uint64(n), n))
		c := e.columns
		for i := range c {
			c[i] = slices.Clone(c[i])
		}
		f.Add(c[0], c[1], c[2], c[3], c[4], c[5], c[6], c[7], c[8])
	}
	buf := new(Buffer)
	f.Fuzz(func(t *testing.T, kind, stamp, low, high, shape, number, text, other, random []byte) {
		checkBlock(t, buf, storedPlain([...][]byte{kind, stamp, low, high, shape, number, text, other, random}), e.words.data, 40)
	})
}
