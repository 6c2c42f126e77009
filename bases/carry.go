package bases

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"iter"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
	"meridian.example/cadastre/verdict"
)

// Totals begin a carry.
type Totals struct {
	// Changes counts the well-formed changes, and Reviewable those that stand on the registrar's word.
	Changes, Reviewable uint64
}

// An Item is what a carry has on one entry. Items are in the order of their indexes.
type Item struct {
	Index uint64
	// Verdict is nil if the entry was applied in full.
	Verdict *verdict.Verdict
	// Change has no signatures. It is nil if the entry is no change, or is lost.
	Change *entry.Change
	// Signers are the keys whose signatures of it hold, in ascending order.
	Signers []sig.PublicKey
	// Names are the holders that an import chunk with a verdict names, as from [Names].
	Names []entry.HolderID
	// Repairs says that the change was applied, and may have ended the claim of an earlier verdict.
	Repairs bool
	Remark  Remark
}

// A Remark is what people may have to decide about a change, or what such a decision on a later one depends on. The zero value is none.
type Remark struct {
	// Irregular is the kind that the state before the change shows, and Besides a further one.
	Irregular, Besides rules.Irregularity
	// Rival is the only holder that had a taken handle, or zero.
	Rival entry.HolderID
	Flags Flags
}

// Flags are part of a Remark.
type Flags uint8

// The flags.
const (
	// FalseClaim and EndsUnseenList are for the irregularities of those names.
	FalseClaim Flags = 1 << iota
	EndsUnseenList
	// ChoseCountry is for a holder's own choice of its country, which a later transfer can show to be a false claim.
	ChoseCountry
	// RecordOrder is for an order on a record, which can make a later one a late order.
	RecordOrder
	// Stolen is for a change that stands, although a key that is ruled stolen signed it.
	Stolen
	endOfFlags
)

// An item's first byte says which parts it has.
const (
	hasVerdict = 1 << iota
	hasChange
	hasNames
	repairs
	hasRemark
)

func (it *Item) append(b []byte) []byte {
	at := len(b)
	b = binary.AppendUvarint(append(b, 0), it.Index)
	if it.Verdict != nil {
		b[at] |= hasVerdict
		b = codec.AppendBytes(b, it.Verdict.Append(nil))
	}
	if it.Change != nil {
		b[at] |= hasChange
		b = appendList(codec.AppendBytes(b, it.Change.AppendBody(nil)), it.Signers)
	}
	if len(it.Names) > 0 {
		b[at] |= hasNames
		b = appendList(b, it.Names)
	}
	if it.Repairs {
		b[at] |= repairs
	}
	if why := it.Remark; why != (Remark{}) {
		b[at] |= hasRemark
		b = append(b, byte(why.Irregular), byte(why.Besides), byte(why.Flags))
		if why.Irregular == rules.TakenHandle {
			b = append(b, why.Rival[:]...)
		}
	}
	return b
}

func appendList[T ~[32]byte](b []byte, list []T) []byte {
	b = binary.AppendUvarint(b, uint64(len(list)))
	for _, one := range list {
		b = append(b, one[:]...)
	}
	return b
}

func readList[T ~[32]byte](r *codec.Reader) (list []T) {
	for i := range r.Count(32) {
		list = append(list, T(r.Hash()))
		if i > 0 && bytes.Compare(list[i-1][:], list[i][:]) >= 0 {
			r.Fail(errors.New("a list is out of order"))
		}
	}
	return list
}

// parseItem's result aliases b.
func parseItem(b []byte) (*Item, error) {
	r := codec.NewReader(b)
	parts := r.Byte()
	it := &Item{Index: r.Uint(), Repairs: parts&repairs != 0}
	if parts&hasVerdict != 0 {
		one, err := verdict.ParseList(append([]byte{1}, r.Bytes()...))
		if r.Fail(err); err == nil {
			it.Verdict = &one[0]
		}
	}
	if parts&hasChange != 0 {
		var err error
		it.Change, err = entry.ParseChange(entry.AppendSignatures(bytes.Clone(r.Bytes()), nil))
		r.Fail(err)
		it.Signers = readList[sig.PublicKey](&r)
	}
	if parts&hasNames != 0 {
		it.Names = readList[entry.HolderID](&r)
	}
	if parts&hasRemark != 0 {
		it.Remark = Remark{Irregular: rules.Irregularity(r.Byte()), Besides: rules.Irregularity(r.Byte()), Flags: Flags(r.Byte())}
		if it.Remark.Irregular == rules.TakenHandle {
			it.Remark.Rival = r.Hash()
		}
	}
	if err := r.Finish(); err != nil {
		return nil, err
	}
	if !bytes.Equal(it.append(nil), b) {
		return nil, errors.New("an item has a part that is unknown or empty")
	}
	return it, it.check()
}

// check refuses parts that do not go together, so that no reader need expect them.
func (it *Item) check() error {
	var op entry.Op
	if it.Change != nil {
		op = it.Change.Op
	}
	_, isRecord := op.(*entry.RecordOp)
	_, isFields := op.(*entry.SetFields)
	why, isNoted := it.Remark, it.Repairs || it.Remark != Remark{}
	switch {
	case it.Verdict == nil && !isNoted, isNoted && op == nil, len(it.Names) > 0 && op != nil:
		return fmt.Errorf("the parts of the item on entry %d do not go together", it.Index)
	case it.Verdict != nil && (it.Verdict.Index != it.Index || op != nil && it.Verdict.ID != it.Change.ID()):
		return fmt.Errorf("the item on entry %d has another's verdict", it.Index)
	case why.Flags >= endOfFlags, why.Flags&RecordOrder != 0 && !isRecord, why.Flags&ChoseCountry != 0 && !isFields,
		why.Irregular == rules.PartOfName && !isRecord:
		return fmt.Errorf("the remark on entry %d does not suit its change", it.Index)
	}
	return nil
}

// WriteCarry gives b its carry hash, and that stream's pieces. It comes after WriteState.
func (b *Base) WriteCarry(ctx context.Context, totals Totals, items iter.Seq[*Item], keep Keep) error {
	return b.write(ctx, Carry, keep, func(w io.Writer) error {
		hash := sha256.New()
		out := bufio.NewWriter(io.MultiWriter(w, hash))
		one := binary.AppendUvarint(binary.AppendUvarint(nil, totals.Changes), totals.Reviewable)
		framed := codec.AppendBytes(nil, one)
		_, _ = out.Write(framed) // Flush reports it
		for it := range items {
			one = it.append(one[:0])
			framed = codec.AppendBytes(framed[:0], one)
			if _, err := out.Write(framed); err != nil {
				return err
			}
		}
		err := out.Flush()
		b.CarryHash = entry.Hash(hash.Sum(nil))
		return err
	})
}

// ReadCarry gives each item to take, which may keep it. They are the whole carry only if there is no error.
func (b *Base) ReadCarry(ctx context.Context, fetch Fetch, take func(*Item) error) (totals Totals, err error) {
	err = b.join(ctx, Carry, fetch, func(r io.Reader) error {
		hash := sha256.New()
		if totals, err = readCarry(io.TeeReader(r, hash), b.Tree.Size, take); err == nil && entry.Hash(hash.Sum(nil)) != b.CarryHash {
			return errors.New("it does not have the carry hash of the description")
		}
		return err
	})
	return totals, err
}

func readCarry(r io.Reader, size uint64, take func(*Item) error) (Totals, error) {
	in := bufio.NewReader(r)
	first, err := readFramed(in)
	head := codec.NewReader(first)
	totals := Totals{Changes: head.Uint(), Reviewable: head.Uint()}
	if err = cmp.Or(err, head.Finish()); err != nil {
		return Totals{}, err
	}
	for next := uint64(0); ; {
		if _, err := in.Peek(1); errors.Is(err, io.EOF) {
			return totals, nil
		}
		one, err := readFramed(in)
		if err != nil {
			return Totals{}, err
		}
		it, err := parseItem(one)
		if err != nil {
			return Totals{}, err
		}
		if it.Index < next || it.Index >= size {
			return Totals{}, fmt.Errorf("the item on entry %d is out of order, or beyond the base", it.Index)
		}
		if err := take(it); err != nil {
			return Totals{}, err
		}
		next = it.Index + 1
	}
}

// readFramed reads some bytes after their length. Its memory grows with those that arrive, and not with the length.
func readFramed(in *bufio.Reader) ([]byte, error) {
	head, _ := in.Peek(binary.MaxVarintLen64) // the stream may end within them
	length, start := codec.UintAt(head, 0)
	if start > len(head) || length > 1<<40 {
		return nil, errors.New("a length is cut short or malformed")
	}
	_, _ = in.Discard(start) // they are in the buffer
	b := bytes.NewBuffer(make([]byte, 0, min(length, 1<<16)))
	if _, err := io.CopyN(b, in, int64(length)); err != nil {
		return nil, fmt.Errorf("it is cut short: %w", err)
	}
	return b.Bytes(), nil
}
