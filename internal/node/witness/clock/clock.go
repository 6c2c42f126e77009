// Package clock is the format in which a witness says when it cosigned what: pages of
// rows, each under one signature. Package witness describes the call.
package clock

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"net/url"
	"slices"
	"sort"
	"strconv"
	"strings"

	"meridian.example/cadastre/checkpoint"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/trust"
)

// Limits on one call. Anyone can ask and then not read the reply, so a page is kept small.
const (
	PageRows     = 8192
	MaxPageBytes = PageRows*RowBytes + len(sig.Signature{})
	MaxAround    = 256
)

// A Row is a checkpoint that a witness retains. It lacks the log's signature, which would
// add nothing: a lying witness can give a false time to a true checkpoint just as well.
type Row struct {
	Tree  checkpoint.Tree
	Time  int64 // in Unix seconds, when the witness first cosigned it
	Epoch uint32
	// Adjacent says that nothing was thinned out since the row before: until Time, the witness cosigned nothing larger than that row.
	Adjacent bool
}

// Number returns the number of the row's checkpoint.
func (r Row) Number() checkpoint.Number {
	return checkpoint.Number{Epoch: uint64(r.Epoch), Size: r.Tree.Size}
}

// RowBytes is the size of an encoded row.
const RowBytes = 4 + 8 + 8 + 32 + 1

// AppendRows appends the rows' encoding.
func AppendRows(b []byte, rows []Row) []byte {
	b = slices.Grow(b, len(rows)*RowBytes+len(sig.Signature{}))
	for _, r := range rows {
		b = binary.BigEndian.AppendUint32(b, r.Epoch)
		b = binary.BigEndian.AppendUint64(b, r.Tree.Size)
		b = binary.BigEndian.AppendUint64(b, uint64(r.Time))
		b = append(append(b, r.Tree.Root[:]...), 0)
		if r.Adjacent {
			b[len(b)-1] = 1
		}
	}
	return b
}

// ParseRows reads what AppendRows writes, if the sizes rise and the epochs do not fall.
func ParseRows(b []byte) ([]Row, error) {
	if len(b)%RowBytes != 0 {
		return nil, errors.New("its last row is cut short")
	}
	rows := make([]Row, 0, len(b)/RowBytes)
	before := Row{Epoch: 1}
	for b := range slices.Chunk(b, RowBytes) {
		r := Row{
			Epoch: binary.BigEndian.Uint32(b), Time: int64(binary.BigEndian.Uint64(b[12:])), Adjacent: b[52] == 1,
			Tree: checkpoint.Tree{Size: binary.BigEndian.Uint64(b[4:]), Root: checkpoint.Hash(b[20:52])},
		}
		if r.Epoch < before.Epoch || r.Tree.Size <= before.Tree.Size || r.Tree.Size > checkpoint.MaxSize || b[52] > 1 {
			return nil, fmt.Errorf("row %d is malformed or out of order", len(rows))
		}
		rows, before = append(rows, r), r
	}
	return rows, nil
}

// A Query selects among the rows of epochs up to Epoch. It leaves out those past the head on
// which the next such epoch opened, so that size alone orders the rest.
type Query struct {
	Epoch uint64
	// From asks for a page that starts with the last row no larger than this size.
	From uint64
	// Around, if not empty, asks instead for the row on each side of these entries.
	Around []uint64
}

// String returns the query of the call's URL.
func (q Query) String() string {
	text := fmt.Sprintf("epoch=%d&from=%d", q.Epoch, q.From)
	for _, index := range q.Around {
		text += "&around=" + strconv.FormatUint(index, 10)
	}
	return text
}

// ParseQuery reads what Query.String writes. Without an epoch, it selects from all.
func ParseQuery(values url.Values) (Query, error) {
	if len(values["around"]) > MaxAround {
		return Query{}, fmt.Errorf("ask about at most %d entries at once", MaxAround)
	}
	var failed error
	number := func(text string) uint64 {
		n, err := checkpoint.ParseSize(text)
		if failed == nil {
			failed = err
		}
		return n
	}
	q := Query{Epoch: checkpoint.MaxSize}
	if values.Has("epoch") {
		q.Epoch = number(values.Get("epoch"))
	}
	if values.Has("from") {
		q.From = number(values.Get("from"))
	}
	for _, text := range values["around"] {
		q.Around = append(q.Around, number(text))
	}
	return q, failed
}

// Select returns those of a witness's rows that q asks for.
func (q Query) Select(all []Row) []Row {
	// side returns the place of the last row that lacks the entry at index, or of the first row.
	side := func(index uint64) int {
		return max(0, sort.Search(len(all), func(i int) bool { return all[i].Tree.Size > index })-1)
	}
	if len(q.Around) == 0 {
		rest := all[side(q.From):]
		return rest[:min(len(rest), PageRows)]
	}
	var rows []Row
	for _, index := range slices.Sorted(slices.Values(q.Around)) {
		i := side(index)
		for _, r := range all[i:min(i+2, len(all))] {
			if len(rows) == 0 || r.Tree.Size > rows[len(rows)-1].Tree.Size {
				rows = append(rows, r)
			}
		}
	}
	return rows
}

// digest covers the query, so that a later page cannot pass for the start of a history.
func (q Query) digest(registry trust.Hash, rows []byte) (sum trust.Hash) {
	h := sha256.New()
	h.Write([]byte(strings.Join([]string{"cadastre clock v1", registry.String(), q.String(), ""}, "\n")))
	h.Write(rows)
	h.Sum(sum[:0])
	return sum
}

// Sign returns a witness's reply to q.
func (q Query) Sign(registry trust.Hash, rows []Row, key *sig.PrivateKey) []byte {
	page := AppendRows(nil, rows)
	signature := key.Sign(q.digest(registry, page))
	return append(page, signature[:]...)
}

// Open returns the rows of a reply to q, if the witness with this key signed it.
func (q Query) Open(registry trust.Hash, page []byte, key sig.PublicKey) ([]Row, error) {
	end := len(page) - len(sig.Signature{})
	if end < 0 || !sig.Verify(key, q.digest(registry, page[:end]), sig.Signature(page[end:])) {
		return nil, errors.New("its clock is not signed by its key for this registry and this request")
	}
	return ParseRows(page[:end])
}
