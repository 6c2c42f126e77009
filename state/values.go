package state

import (
	"encoding/binary"
	"errors"

	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/rules"
	"meridian.example/cadastre/sig"
)

// This file holds the bytes of each value, as docs/spec/state.md specifies them.

var errRange = errors.New("a number is out of range")

func readStamp(r *codec.Reader) entry.Stamp { return entry.Stamp{Seen: r.Uint(), Seq: r.Uint()} }

// decodeStamp is zero for no bytes.
func decodeStamp(b []byte) entry.Stamp {
	r := codec.NewReader(b)
	return readStamp(&r)
}

func appendWrite(b []byte, w rules.Write) []byte {
	return codec.AppendBool(binary.BigEndian.AppendUint32(binary.AppendUvarint(b, w.Index), w.Signer), w.Order)
}

func readWrite(r *codec.Reader) rules.Write {
	w := rules.Write{Index: r.Uint()}
	if signer := r.Take(4); len(signer) == 4 {
		w.Signer = binary.BigEndian.Uint32(signer)
	}
	w.Order = r.Bool()
	return w
}

func appendDocument(b []byte, d rules.DocumentRef) []byte {
	return append(binary.AppendUvarint(b, d.Index), d.Hash[:]...)
}

func readDocument(r *codec.Reader) rules.DocumentRef {
	return rules.DocumentRef{Index: r.Uint(), Hash: r.Hash()}
}

func appendMeta(b []byte, m rules.Meta) []byte {
	b = append(append(binary.AppendUvarint(b, m.Version), m.Context[:]...), m.NextImport[:]...)
	b = binary.AppendUvarint(binary.AppendUvarint(b, uint64(m.Trustees.Threshold)), uint64(len(m.Trustees.Keys)))
	for _, key := range m.Trustees.Keys {
		b = append(b, key[:]...)
	}
	return b
}

func decodeMeta(b []byte) (*rules.Meta, error) {
	r := codec.NewReader(b)
	m := &rules.Meta{Version: r.Uint(), Context: r.Hash(), NextImport: r.Hash()}
	m.Trustees.Threshold = int(r.Uint())
	if m.Trustees.Threshold < 0 {
		r.Fail(errRange)
	}
	for range r.Count(len(sig.PublicKey{})) {
		m.Trustees.Keys = append(m.Trustees.Keys, r.Hash())
	}
	return m, r.Finish()
}

func appendHolder(b []byte, h rules.Holder) []byte {
	b = h.Floor.Append(b)
	b = h.Transfer.Stamp.Append(append(b, h.Transfer.Need))
	b = h.Manage.Stamp.Append(append(b, h.Manage.Need))
	b = appendWrite(codec.AppendBool(codec.AppendBool(b, h.LastResort), h.Imported), h.Last)
	return codec.AppendBytes(b, h.Fields)
}

func decodeHolder(b []byte) (rules.Holder, error) {
	r := codec.NewReader(b)
	h := rules.Holder{
		Floor:      readStamp(&r),
		Transfer:   rules.Threshold{Need: r.Byte(), Stamp: readStamp(&r)},
		Manage:     rules.Threshold{Need: r.Byte(), Stamp: readStamp(&r)},
		LastResort: r.Bool(),
		Imported:   r.Bool(),
		Last:       readWrite(&r),
		Fields:     r.Bytes(),
	}
	return h, r.Finish()
}

// appendContact leaves out Live, which the key's space says.
func appendContact(b []byte, c rules.Contact) []byte {
	b = c.Floor.Append(b)
	if !c.Live && c.Last == (rules.Write{}) {
		return b
	}
	if !c.Live {
		return appendWrite(b, c.Last)
	}
	b = append(b, byte(c.Roles))
	for _, stamp := range c.RoleStamps {
		b = stamp.Append(b)
	}
	b = codec.AppendBool(b, c.Details != rules.DocumentRef{})
	if c.Details != (rules.DocumentRef{}) {
		b = appendDocument(b, c.Details)
	}
	b = appendWrite(c.DetailsStamp.Append(b), c.Last)
	if c.Range.IsZero() {
		return b
	}
	return c.Range.Append(b)
}

func decodeContact(b []byte, live bool) (rules.Contact, error) {
	r := codec.NewReader(b)
	c := rules.Contact{Live: live, Floor: readStamp(&r)}
	if live {
		c.Roles = entry.Roles(r.Byte())
		c.RoleStamps = [...]entry.Stamp{readStamp(&r), readStamp(&r), readStamp(&r)}
		if r.Bool() {
			c.Details = readDocument(&r)
		}
		c.DetailsStamp = readStamp(&r)
	}
	if live || r.Len() > 0 {
		c.Last = readWrite(&r)
	}
	if live && r.Len() > 0 {
		c.Range = r.Range()
	}
	return c, r.Finish()
}

// appendHolding leaves out the range, which its item has.
func appendHolding(b []byte, h rules.Holding) []byte {
	b = appendWrite(h.Stamp.Append(append(b, h.Holder[:]...)), h.Since)
	b = binary.AppendUvarint(codec.AppendBool(b, h.Imported), uint64(len(h.Evidence)))
	for _, d := range h.Evidence {
		b = appendDocument(b, d)
	}
	return b
}

func decodeHolding(it item) (rules.Holding, error) {
	r := codec.NewReader(it.body)
	h := rules.Holding{Range: it.Range, Holder: r.Hash(), Stamp: readStamp(&r), Since: readWrite(&r), Imported: r.Bool()}
	for range r.Count(33) {
		h.Evidence = append(h.Evidence, readDocument(&r))
	}
	return h, r.Finish()
}

// holderOf is the holder of a holding, without the cost of decoding the rest.
func holderOf(it item) entry.HolderID {
	r := codec.NewReader(it.body)
	return r.Hash()
}

func appendMark(b []byte, m rules.Mark) []byte {
	return binary.AppendUvarint(append(append(append(b, byte(m.Kind)), m.Holder[:]...), m.Hash[:]...), m.Index)
}

func decodeMark(b []byte) rules.Mark {
	r := codec.NewReader(b)
	return rules.Mark{Kind: rules.MarkKind(r.Byte()), Holder: r.Hash(), Hash: r.Hash(), Index: r.Uint()}
}
