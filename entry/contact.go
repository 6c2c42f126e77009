package entry

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"strings"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
	"meridian.example/cadastre/sig"
)

// Roles is a set of what a contact may sign.
type Roles uint8

// The roles.
const (
	RoleEdit     Roles = 1 // records, public fields, evidence
	RoleTransfer Roles = 2 // holdings
	RoleManage   Roles = 4 // contacts, thresholds, erasure
	AllRoles           = RoleEdit | RoleTransfer | RoleManage
)

var roleNames = []string{"edit", "transfer", "manage"}

// ParseRoles reads a comma-separated list such as "edit,transfer".
func ParseRoles(s string) (Roles, error) {
	var roles Roles
	for _, name := range strings.FieldsFunc(strings.ToLower(s), func(c rune) bool { return c == ',' || c == ' ' }) {
		if i := slices.Index(roleNames, name); i >= 0 {
			roles |= 1 << i
		} else if name != "none" {
			return 0, fmt.Errorf("unknown role %.40q: use edit, transfer or manage", name)
		}
	}
	return roles, nil
}

func (r Roles) String() string {
	var names []string
	for i, name := range roleNames {
		if r&(1<<i) != 0 {
			names = append(names, name)
		}
	}
	if names == nil {
		return "none"
	}
	return strings.Join(names, ",")
}

// Within is String for a key that may be limited to a range.
func (r Roles) Within(limit number.Range) string {
	if limit.IsZero() {
		return r.String()
	}
	return r.String() + ", only in " + limit.String()
}

// For returns those of the roles that count for op, of a key that may be limited to a range.
func (r Roles) For(op Op, limit number.Range) Roles {
	if limit.IsZero() {
		return r
	}
	// It goes by the name, since a write to a part of a larger record would split that.
	if record, ok := op.(*RecordOp); ok && limit.Contains(record.Name.Range) {
		return r & RoleEdit
	}
	return 0
}

// MarshalText writes the list that ParseRoles reads.
func (r Roles) MarshalText() ([]byte, error) { return []byte(r.String()), nil }

// UnmarshalText is ParseRoles.
func (r *Roles) UnmarshalText(text []byte) (err error) {
	*r, err = ParseRoles(string(text))
	return err
}

// Contact is a key that acts for a holder.
type Contact struct {
	Key   sig.PublicKey `json:"key"`
	Roles Roles         `json:"roles"`
	// Details is the hash of a document of personal data, or zero.
	Details Hash `json:"details,omitzero"`
}

// Setup is a holder's first contacts, and how many of them must sign for the
// transfer and manage roles. Both thresholds are at least 1.
type Setup struct {
	Contacts          []Contact `json:"contacts"`
	TransferThreshold uint8     `json:"transfer_threshold"`
	ManageThreshold   uint8     `json:"manage_threshold"`
}

// Check reports a repeated key, an unknown role or a threshold out of range.
func (s Setup) Check() error {
	seen := make(map[sig.PublicKey]bool, len(s.Contacts))
	for _, c := range s.Contacts {
		if seen[c.Key] || c.Roles > AllRoles {
			return fmt.Errorf("contact %s is listed twice or has an unknown role", c.Key)
		}
		seen[c.Key] = true
	}
	return errors.Join(checkThreshold(s.TransferThreshold), checkThreshold(s.ManageThreshold))
}

// CheckStaffed refuses a threshold that the contacts cannot reach. Such a setup
// is valid, but nobody who means to use a holder wants one.
func (s Setup) CheckStaffed() error {
	check := func(role Roles, need uint8) error {
		have := 0
		for _, c := range s.Contacts {
			if c.Roles&role != 0 {
				have++
			}
		}
		if have < int(need) {
			return fmt.Errorf("%d must sign, and %d key(s) have the %s role", need, have, role)
		}
		return nil
	}
	return cmp.Or(check(RoleTransfer, s.TransferThreshold), check(RoleManage, s.ManageThreshold))
}

// Trustees are the offline keys, of which Threshold must sign.
type Trustees struct {
	Keys      []sig.PublicKey `json:"keys"`
	Threshold int             `json:"threshold"`
}

func checkThreshold(n uint8) error {
	if n < 1 || n > MaxSignatures/4 {
		return fmt.Errorf("a threshold is %d, and must be 1 to %d", n, MaxSignatures/4)
	}
	return nil
}

func (c Contact) append(b []byte) []byte {
	return appendOptional(append(appendKey(b, c.Key), byte(c.Roles)), c.Details)
}

func readContact(r *codec.Reader) Contact {
	c := Contact{readKey(r), Roles(r.Byte()), readOptional(r)}
	if c.Roles > AllRoles {
		r.Fail(fmt.Errorf("unknown roles %d", byte(c.Roles)))
	}
	return c
}

func (s Setup) append(b []byte) []byte {
	b = binary.AppendUvarint(append(b, s.TransferThreshold, s.ManageThreshold), uint64(len(s.Contacts)))
	for _, c := range s.Contacts {
		b = c.append(b)
	}
	return b
}

func readSetup(r *codec.Reader) Setup {
	s := Setup{TransferThreshold: r.Byte(), ManageThreshold: r.Byte()}
	for range r.Count(35) {
		s.Contacts = append(s.Contacts, readContact(r))
	}
	r.Fail(s.Check())
	return s
}

func appendOptional(b []byte, h Hash) []byte {
	if h.IsZero() {
		return append(b, 0)
	}
	return append(append(b, 1), h[:]...)
}

func readOptional(r *codec.Reader) (h Hash) {
	if r.Bool() {
		h = r.Hash()
		if h.IsZero() {
			r.Fail(errors.New("a document's hash is zero"))
		}
	}
	return h
}
