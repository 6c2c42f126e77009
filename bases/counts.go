package bases

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"io"
	"slices"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/internal/crypto/merkle"
	"meridian.example/cadastre/rules"
)

// Counts say how many of a base's entries name each holder, in ascending order of holder. So that many
// distinct entries, each proven to be in the base's tree and to name the holder, are all that do.
type Counts []HolderCount

// A HolderCount is one row of Counts.
type HolderCount struct {
	Holder  entry.HolderID
	Entries uint64
}

// Names returns the holders for which an entry counts, in ascending order, given the version of the rules in its epoch.
// They are those whose history has it, but that an operation which the epoch lacks counts for nobody.
func Names(logged []byte, version uint64) []entry.HolderID {
	var names []entry.HolderID
	if entry.TypeOf(logged) == entry.TypeImport {
		_, items, _ := entry.ParseImport(logged) // junk names nobody
		names = AppendImported(nil, items)
	} else if change, err := entry.ParseChange(logged); err == nil && rules.Knows(version, change.Op.Code()) {
		names = change.Parties()
	}
	return Distinct(names)
}

// AppendImported appends the holder of each item that has one.
func AppendImported(names []entry.HolderID, items []entry.Imported) []entry.HolderID {
	for i := range items {
		if what := items[i].What; what == entry.ImportHolder || what == entry.ImportHolding {
			names = append(names, items[i].Holder)
		}
	}
	return names
}

// Distinct sorts holders in place, and leaves out repeats.
func Distinct(names []entry.HolderID) []entry.HolderID {
	slices.SortFunc(names, compareHolders)
	return slices.Compact(names)
}

func compareHolders(a, b entry.HolderID) int { return bytes.Compare(a[:], b[:]) }

// Compare orders rows by holder.
func (c HolderCount) Compare(other HolderCount) int { return compareHolders(c.Holder, other.Holder) }

// Find returns a holder's row, or nil if it did not exist at the base.
func (c Counts) Find(holder entry.HolderID) *HolderCount {
	if i, found := slices.BinarySearchFunc(c, HolderCount{Holder: holder}, HolderCount.Compare); found {
		return &c[i]
	}
	return nil
}

func (c HolderCount) append(b []byte) []byte {
	return binary.AppendUvarint(append(b, c.Holder[:]...), c.Entries)
}

// Append appends the stream of the count.
func (c Counts) Append(b []byte) []byte {
	for _, row := range c {
		b = row.append(b)
	}
	return b
}

// Root is the RFC 6962 tree hash of the rows, so that one row can be proven without the rest.
func (c Counts) Root() entry.Hash {
	var edge merkle.Edge
	var b []byte
	for _, row := range c {
		b = row.append(b[:0])
		edge.Append(merkle.Leaf(b))
	}
	return entry.Hash(edge.Root())
}

// ParseCounts reads what Append writes.
func ParseCounts(b []byte) (Counts, error) {
	var c Counts
	r := codec.NewReader(b)
	for r.Len() > 0 {
		row := HolderCount{Holder: r.Hash(), Entries: r.Uint()}
		if len(c) > 0 && c[len(c)-1].Compare(row) >= 0 {
			r.Fail(errors.New("its holders are out of order"))
		}
		c = append(c, row)
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	return c, nil
}

// WriteCounts gives b its count root, and that stream's pieces. It comes after WriteCarry.
func (b *Base) WriteCounts(ctx context.Context, c Counts, keep Keep) error {
	b.CountRoot = c.Root()
	return b.write(ctx, Count, keep, func(w io.Writer) error {
		_, err := w.Write(c.Append(nil))
		return err
	})
}

// ReadCounts returns the base's, and checks them against its count root.
func (b *Base) ReadCounts(ctx context.Context, fetch Fetch) (c Counts, err error) {
	err = b.join(ctx, Count, fetch, func(r io.Reader) error {
		all, err := io.ReadAll(r)
		if err != nil {
			return err
		}
		if c, err = ParseCounts(all); err == nil && c.Root() != b.CountRoot {
			return errors.New("it does not have the count root of the description")
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	return c, nil
}
