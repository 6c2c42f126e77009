package watch

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"errors"
	"maps"
	"slices"
	"strings"

	"meridian.example/cadastre/client/watch/internal/filter"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// A position's Keys has one of these forms:
//
//   - keysForm, and then a filter's contacts in base64, which end with the place and range of each that has one, and after 0.11.0 a dot and its records;
//   - from 0.8.0 to 0.10.0, the same after undemandingForm, without the demand at the end;
//   - up to 0.7.0, anything else, which is passed over.
const (
	keysForm        = "v3."
	undemandingForm = "v2."
)

var errBadKeys = errors.New("the position's keys cannot be read, so give it as the last watch printed it")

func formatKeys(c *filter.Contacts) string {
	flag := func(set bool) byte {
		if set {
			return 1
		}
		return 0
	}
	b := c.Floor.Append(binary.AppendUvarint([]byte{flag(c.LastResort), flag(c.Enrolled)}, c.Since))
	b = appendThreshold(appendThreshold(b, c.Transfer), c.Manage)
	b = binary.AppendUvarint(b, uint64(len(c.Keys)))
	var ranges []byte
	for place, key := range slices.SortedFunc(maps.Keys(c.Keys), func(a, b sig.PublicKey) int { return bytes.Compare(a[:], b[:]) }) {
		contact := c.Keys[key]
		b = append(append(b, key[:]...), flag(contact.Counts), byte(contact.Roles))
		b = contact.Floor.Append(binary.AppendUvarint(binary.AppendUvarint(b, contact.Added), contact.Dropped))
		if !contact.Range.IsZero() {
			ranges = contact.Range.Append(binary.AppendUvarint(ranges, uint64(place)))
		}
	}
	return keysForm + base64.RawURLEncoding.EncodeToString(append(appendThreshold(b, c.Demand), ranges...))
}

func appendThreshold(b []byte, t filter.Threshold) []byte {
	return t.Floor.Append(binary.AppendUvarint(append(b, byte(t.Need)), t.Lowered))
}

// shortKeys leaves out the records, and the contacts only if they are too long by themselves. A watch without those needs a replica.
func shortKeys(whole string) string {
	contacts, _, _ := strings.Cut(strings.TrimPrefix(whole, keysForm), ".")
	if short := keysForm + contacts; len(short) <= maxListBytes {
		return short
	}
	return keysForm
}

// hasContacts reports whether p's Keys are of release 0.8.0 or later.
func (p Position) hasContacts() bool {
	return strings.HasPrefix(p.Keys, keysForm) || strings.HasPrefix(p.Keys, undemandingForm)
}

// contacts returns the list that p has, or nil if it has none, or the list was in a file that is gone.
func (p Position) contacts(o overflow) (*filter.Contacts, error) {
	if !p.hasContacts() {
		return nil, nil
	}
	whole, missing := o.restore(p.Keys)
	if missing != "" && (whole == keysForm || whole == undemandingForm) {
		return nil, nil
	}
	encoded, hasDemand := strings.CutPrefix(whole, keysForm)
	encoded, _, _ = strings.Cut(strings.TrimPrefix(encoded, undemandingForm), ".")
	b, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil {
		return nil, errBadKeys
	}
	r := codec.NewReader(b)
	stamp := func() entry.Stamp { return entry.Stamp{Seen: r.Uint(), Seq: r.Uint()} }
	threshold := func() filter.Threshold {
		return filter.Threshold{Need: max(int(r.Byte()), 1), Lowered: r.Uint(), Floor: stamp()}
	}
	c := &filter.Contacts{
		LastResort: r.Byte() == 1, Enrolled: r.Byte() == 1, Since: r.Uint(), Floor: stamp(),
		Transfer: threshold(), Manage: threshold(), Keys: map[sig.PublicKey]filter.Contact{},
	}
	var keys []sig.PublicKey
	for range r.Count(len(sig.PublicKey{})) {
		key := sig.PublicKey(r.Hash())
		keys = append(keys, key)
		c.Keys[key] = filter.Contact{Counts: r.Byte() == 1, Roles: entry.Roles(r.Byte()), Added: r.Uint(), Dropped: r.Uint(), Floor: stamp()}
	}
	if hasDemand {
		c.Demand = filter.Threshold{Need: int(r.Byte()), Lowered: r.Uint(), Floor: stamp()}
	}
	for r.Len() > 0 {
		place, limit := r.Uint(), r.Range()
		if place >= uint64(len(keys)) || limit.IsZero() {
			return nil, errBadKeys
		}
		contact := c.Keys[keys[place]]
		contact.Range = limit
		c.Keys[keys[place]] = contact
	}
	if r.Finish() != nil {
		return nil, errBadKeys
	}
	return c, nil
}

// formatRecords writes a zero stamp and an empty list where release 0.12.0 kept the stamps of recent writes.
func formatRecords(r *filter.Records) string {
	b := append(codec.AppendBool(nil, r.Unlisted), 0, 0, 0)
	for _, list := range [][]number.Range{r.Given, r.Bought} {
		b = binary.AppendUvarint(b, uint64(len(list)))
		for _, numbers := range list {
			b = numbers.Append(b)
		}
	}
	return "." + base64.RawURLEncoding.EncodeToString(b)
}

// records returns what p has of them, or nil.
func (p Position) records(o overflow) (*filter.Records, error) {
	whole, _ := o.restore(p.Keys)
	parts := strings.SplitN(whole, ".", 3)
	if !p.hasContacts() || len(parts) < 3 {
		return nil, nil
	}
	b, err := base64.RawURLEncoding.DecodeString(parts[2])
	r := codec.NewReader(b)
	records := &filter.Records{Unlisted: r.Bool()}
	_, _ = r.Uint(), r.Uint() // see formatRecords
	for range 3 * r.Count(3) {
		r.Uint()
	}
	for range r.Count(1) {
		records.Given = append(records.Given, r.Range())
	}
	for range r.Count(1) {
		records.Bought = append(records.Bought, r.Range())
	}
	if err != nil || r.Finish() != nil {
		return nil, errBadKeys
	}
	return records, nil
}
