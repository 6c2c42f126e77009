package entry

import (
	"fmt"

	"meridian.example/cadastre/internal/base/codec"
	"meridian.example/cadastre/number"
)

// Code is an operation's byte in a change.
type Code byte

// The operations, by layer: holders, holdings, records.
const (
	CodeEnrol         Code = 1
	CodeSetFields     Code = 2
	CodeSetThreshold  Code = 3
	CodeAddContact    Code = 4
	CodeRemoveContact Code = 5
	CodeSetRole       Code = 6
	CodeSetDetails    Code = 7
	CodeBindKeys      Code = 8
	CodeErase         Code = 9
	CodePutContact    Code = 10

	CodeAddNumbers  Code = 16
	CodeTransfer    Code = 17
	CodeAddEvidence Code = 18
	CodeWithdraw    Code = 19

	CodeCreateRecord Code = 32
	CodeEditRecord   Code = 33
	CodeDeleteRecord Code = 34
)

// Op is an operation: a pointer to one of this package's operation types. Its
// String says in plain words what it does, with users' text quoted.
type Op interface {
	fmt.Stringer
	Code() Code
	// Parties are the holders that the operation acts for. It is empty for an
	// enrolment, whose holder is the change's own ID.
	Parties() []HolderID

	append(b []byte) []byte
	read(r *codec.Reader)
}

var operations = [256]struct {
	name string
	make func() Op
}{
	CodeEnrol:         {"enrol", func() Op { return new(Enrol) }},
	CodeSetFields:     {"set-fields", func() Op { return new(SetFields) }},
	CodeSetThreshold:  {"set-threshold", func() Op { return new(SetThreshold) }},
	CodeAddContact:    {"add-contact", func() Op { return new(AddContact) }},
	CodeRemoveContact: {"remove-contact", func() Op { return new(RemoveContact) }},
	CodeSetRole:       {"set-role", func() Op { return new(SetRole) }},
	CodeSetDetails:    {"set-details", func() Op { return new(SetDetails) }},
	CodeBindKeys:      {"bind-keys", func() Op { return new(BindKeys) }},
	CodeErase:         {"erase", func() Op { return new(Erase) }},
	CodePutContact:    {"put-contact", func() Op { return &AddContact{Put: true} }},
	CodeAddNumbers:    {"add-numbers", func() Op { return new(AddNumbers) }},
	CodeTransfer:      {"transfer", func() Op { return new(Transfer) }},
	CodeAddEvidence:   {"add-evidence", func() Op { return new(AddEvidence) }},
	CodeWithdraw:      {"withdraw", func() Op { return new(Withdraw) }},
	CodeCreateRecord:  {name: "create-record"},
	CodeEditRecord:    {name: "edit-record"},
	CodeDeleteRecord:  {name: "delete-record"},
}

func newOp(code Code) Op {
	if operations[code].make == nil {
		return nil
	}
	return operations[code].make()
}

// AddsContact reports whether c is that of an AddContact, in either form.
func (c Code) AddsContact() bool { return c == CodeAddContact || c == CodePutContact }

func (c Code) String() string {
	if name := operations[c].name; name != "" {
		return name
	}
	return fmt.Sprintf("operation %d", byte(c))
}

// Parties are the holders that the change acts for. They and the operator may
// read its documents.
func (c *Change) Parties() []HolderID {
	if c.Op.Code() == CodeEnrol {
		return []HolderID{c.ID()}
	}
	return c.Op.Parties()
}

// Addresses is the numbers that op is judged on one by one, if it has any.
func Addresses(op Op) (number.Range, bool) {
	switch op := op.(type) {
	case *RecordOp:
		return op.Addresses, true
	case *Transfer:
		return op.Range, true
	case *AddNumbers:
		return op.Range, true
	case *AddEvidence:
		return op.Range, true
	}
	return number.Range{}, false
}

// Short is a holder or change for a person to read: enough digits to tell them apart.
func (h Hash) Short() string {
	if h == Pool {
		return "the pool"
	}
	return h.String()[:16]
}

// CodeOf is the operation that b claims to hold, or 0 if it claims no change.
func CodeOf(b []byte) Code {
	if TypeOf(b) != TypeChange || len(b) < 2 {
		return 0
	}
	return Code(b[1])
}
