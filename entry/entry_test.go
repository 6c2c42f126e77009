package entry

import (
	"bytes"
	"crypto/sha256"
	"reflect"
	"slices"
	"strings"
	"testing"

	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

var (
	testKey   = sig.KeyFromSeed([32]byte{1})
	testBlock = number.Prefix(number.IPv6, number.Number{Hi: 0x20010db8 << 32}, 32)
	testName  = Name{KindAssignment, testBlock}
)

func TestSumIsTheSameOnAndOffTheStack(t *testing.T) {
	for n := range 400 {
		if data := strings.Repeat("x", n); Sum("domain\n", []byte(data)) != sha256.Sum256([]byte("domain\n"+data)) {
			t.Fatalf("wrong for %d bytes", n)
		}
	}
}

func signed(op Op) *Change {
	c := &Change{Context: Hash{9}, Stamp: Stamp{300, 1 << 40}, Op: op}
	c.Sign(testKey)
	return c
}

func everyOperation() []Op {
	holder, key, fields := Hash{1}, testKey.Public(), NewFields(map[string]string{"descr": "São Paulo\n<b>", "a": ""})
	contact := Contact{key, AllRoles, Hash{3}}
	return []Op{
		&Enrol{fields, Setup{[]Contact{contact}, 2, 1}, true},
		&SetFields{holder, fields},
		&SetThreshold{holder, RoleManage, 2},
		&AddContact{Holder: holder, Contact: contact},
		&AddContact{Holder: holder, Contact: contact, Put: true},
		&AddContact{Holder: holder, Contact: Contact{Key: key, Roles: RoleEdit}, Put: true, Range: testBlock},
		&RemoveContact{holder, key},
		&SetRole{holder, key, RoleTransfer, true},
		&SetDetails{holder, key, Hash{}},
		&BindKeys{[]Binding{{holder, key}}},
		&Erase{holder, 7, Hash{3}},
		&AddNumbers{testBlock},
		&Transfer{Pool, holder, testBlock, true, 1 << 31, []Hash{{4}, {5}}},
		&AddEvidence{holder, testBlock, Hash{4}},
		&Withdraw{holder, Hash{6}},
		&RecordOp{CodeCreateRecord, holder, testName, testBlock, fields},
		&RecordOp{CodeEditRecord, holder, testName, number.Single(number.IPv6, testBlock.Last), fields},
		&RecordOp{CodeDeleteRecord, holder, testName, testBlock, Fields{}},
	}
}

func TestEveryOperationSurvivesTheWire(t *testing.T) {
	for _, op := range everyOperation() {
		want := signed(op)
		b := want.Bytes()
		if got, err := ParseChange(b); err != nil || !reflect.DeepEqual(got, want) {
			t.Errorf("%s came back as %v, %v", op, got, err)
		}
		for n := range b {
			if _, err := ParseChange(b[:n]); err == nil {
				t.Fatalf("%s parses when cut to %d bytes", op.Code(), n)
			}
		}
		if _, err := ParseChange(append(b, 0)); err == nil {
			t.Errorf("%s parses with a byte after it", op.Code())
		}
	}
}

func TestMalformedChangesNameTheirCause(t *testing.T) {
	edit := func(f Fields) Op { return &RecordOp{CodeEditRecord, Hash{1}, testName, testBlock, f} }
	for cause, op := range map[string]Op{
		"names no field":     edit(nil),
		"out of order":       edit(Fields{}.With("b", "1").With("a", "2")),
		"control character":  edit(Fields{}.With("a", "x\r\nsource: forged")),
		"must be UTF-8":      edit(Fields{}.With("a", "S\xe3o")),
		"a-z":                edit(Fields{}.With("Descr", "x")),
		"the limit is 8192":  edit(Fields{}.With("a", strings.Repeat("x", 8193))),
		"not a smaller part": &RecordOp{CodeDeleteRecord, Hash{1}, testName, number.IPv4.All(), nil},
		"same holder":        &Transfer{From: Hash{1}, To: Hash{1}, Range: testBlock},
		"exactly one role":   &SetRole{Role: AllRoles},
		"must be 1 to 16":    &SetThreshold{Role: RoleManage},
		"unknown family":     &AddNumbers{},
	} {
		if err := signed(op).Check(); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("got %v, want an error with %q", err, cause)
		}
	}
}

func TestImportChunksAreChained(t *testing.T) {
	var m Manifest
	item := Imported{What: ImportRecord, Name: testName, Fields: Fields{}.With("descr", strings.Repeat("x", 1000))}
	for range 200 {
		if err := m.Add(item); err != nil {
			t.Fatal(err)
		}
	}
	want, chunks := m.Finish()
	total := 0
	for _, chunk := range chunks {
		next, items, err := ParseImport(chunk)
		if err != nil || ImportHash(chunk) != want || len(chunk) > MaxSize || !reflect.DeepEqual(items[0], item) {
			t.Fatalf("a chunk of %d bytes is not the one named before it (%v)", len(chunk), err)
		}
		want, total = next, total+len(items)
	}
	if total != 200 || !want.IsZero() || len(chunks) < 2 {
		t.Fatalf("%d items in %d chunks, ending in %s", total, len(chunks), want)
	}
}

func TestALargeEpochRecordIsCutAndJoined(t *testing.T) {
	record := bytes.Repeat([]byte("record "), 30000)
	var joined []byte
	parts := EpochParts(record)
	for i, part := range parts {
		slice, more, ok := ParseEpochPart(part)
		if !ok || len(part) > MaxSize || more != (i < len(parts)-1) {
			t.Fatalf("part %d of %d is wrong", i, len(parts))
		}
		joined = append(joined, slice...)
	}
	if !slices.Equal(joined, record) {
		t.Fatal("the parts do not make up the record")
	}
}

// A second encoding of one change would get a second ID, and so could be logged twice.
func FuzzEachChangeHasOneEncoding(f *testing.F) {
	for _, op := range everyOperation() {
		f.Add(signed(op).Bytes())
	}
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _, _ = ParseImport(b)
		if c, err := ParseChange(b); err == nil && (!bytes.Equal(c.Bytes(), b) || c.Op.String() == "") {
			t.Fatalf("%x encodes again as %x", b, c.Bytes())
		}
	})
}

func TestADecoderThatReusesOperationsKeepsNothingOfEarlierOnes(t *testing.T) {
	ops := append(everyOperation(), &Transfer{From: Hash{7}, Range: testBlock}, &AddContact{Holder: Hash{7}})
	d := Decoder{Reuse: true}
	var got Change
	for _, op := range append(ops, ops...) {
		b := signed(op).Bytes()
		if _, err := d.Decode(b, &got); err != nil || string(got.Bytes()) != string(b) {
			t.Errorf("%s came back as %s, %v", op, got.Op, err)
		}
	}
}
