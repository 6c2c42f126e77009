package findings

import (
	"fmt"
	"io"
	"slices"
	"strings"

	"meridian.example/cadastre/trust"
)

// Bases says how the vouched bases compare with a replay from the first entry.
type Bases struct {
	True  int         `json:"true"`
	False []FalseBase `json:"false,omitempty"`
	// Uncompared counts the rest, which a later audit may compare.
	Uncompared int `json:"uncompared"`
	// Proven are the True ones.
	Proven []trust.BaseID `json:"-"`
}

// A FalseBase is one that a quorum of trustees signed, and that the log does not give.
type FalseBase struct {
	trust.SignedBase
	// Want is the digest that the log gives at that size.
	Want trust.Hash `json:"want"`
	Why  string     `json:"why"`
	// After, unless 0, is the size of a shorter false base, from which its signers may have started in good faith.
	After uint64 `json:"after,omitempty"`
}

func (b FalseBase) String() string {
	return fmt.Sprintf("the base %s at entry %d, which %s signed in epoch %d, is FALSE: %s", b.Digest, b.Size, strings.Join(b.Signers, ", "), b.Epoch, b.Why)
}

// WayOn is what the operator is to do about it.
func (b FalseBase) WayOn() string {
	blame := "Treat those keys as stolen"
	if b.After > 0 {
		blame = fmt.Sprintf("Its signers may honestly have started from the false base at entry %d: ask them", b.After)
	}
	return fmt.Sprintf("%s. Until a record leaves the base out, as `cadastre operator upkeep --drop-base %s` or a recovery in this directory does, trustees must check with --from-start", blame, b.Digest)
}

// Alarm is the monitor's for it.
func (b FalseBase) Alarm() *Alarm { return NewAlarm(AlarmFalseBase, b.Size, b.String()) }

// IsFalse reports whether a base is among the false ones.
func (b Bases) IsFalse(id trust.BaseID) bool {
	return slices.ContainsFunc(b.False, func(f FalseBase) bool { return f.BaseID == id })
}

// FalseBefore returns the size of the first false base that is shorter than some size, or 0.
func (b Bases) FalseBefore(size uint64) uint64 {
	if len(b.False) > 0 && b.False[0].Size < size {
		return b.False[0].Size
	}
	return 0
}

// MayBeFalse reports whether a base is false, or may rest on a false one and was not found true. A vouch does not say where its signers started.
func (b Bases) MayBeFalse(id trust.BaseID) bool {
	return b.IsFalse(id) || b.FalseBefore(id.Size) > 0 && !slices.Contains(b.Proven, id)
}

func (b Bases) write(w io.Writer) {
	if b.True+len(b.False)+b.Uncompared == 0 {
		return
	}
	fmt.Fprintf(w, "Bases:       of those that trustees vouched for, %d are true to the log, %d are false, and %d were not compared\n", b.True, len(b.False), b.Uncompared)
	for _, f := range b.False {
		fmt.Fprintf(w, "FALSE BASE:  %s. %s\n", f, f.WayOn())
	}
}
