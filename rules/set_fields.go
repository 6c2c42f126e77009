package rules

import (
	"crypto/sha256"
	"encoding/hex"
	"strings"

	"meridian.example/cadastre/entry"
)

// Up to version 6, a set lay in fields of records of kind holding. No state of a later version has a value in one.

const (
	oldSetPrefix  = "as-set-"
	oldEditPrefix = "as-set-edit-"
	oldPageOf     = "as-set-page"
)

var oldPageFields = [...]string{"as-set-page-1", "as-set-page-2", "as-set-page-3"}

// hashedField is Field(text) of docs/spec/rules.md.
func hashedField(text string) string {
	sum := sha256.Sum256([]byte(text))
	return oldSetPrefix + hex.EncodeToString(sum[:8])
}

func isLowerHex(text string, digits int) bool {
	return len(text) == digits && strings.Trim(text, "0123456789abcdef") == ""
}

func isHashedField(name string) bool {
	digits, ok := strings.CutPrefix(name, oldSetPrefix)
	return ok && isLowerHex(digits, 16)
}

func isSlotField(name string) bool {
	digits, ok := strings.CutPrefix(name, oldEditPrefix)
	return ok && isLowerHex(digits, 2)
}

// isOldSetField reports whether a field is one of version 6's for sets, edits and pages.
func isOldSetField(name string) bool {
	switch name {
	case oldPageOf, oldPageFields[0], oldPageFields[1], oldPageFields[2]:
		return true
	}
	return isHashedField(name) || isSlotField(name)
}

func isRetired(name, value []byte) bool {
	return string(name) == fieldSetAction || len(value) > 0 && isOldSetField(string(name))
}

// bars reports whether no record of this kind may take these fields.
func (m *Meta) bars(kind entry.Kind, written entry.Fields) bool {
	if kind != entry.KindHolding || !m.HasSets() {
		return false
	}
	for name, value, rest := written.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		if isRetired(name, value) {
			return true
		}
	}
	return false
}

// ImportedFields returns those fields of an imported record that a state with this meta stores.
func ImportedFields(meta *Meta, item entry.Imported) (kept entry.Fields) {
	if !meta.bars(item.Name.Kind, item.Fields) {
		return item.Fields
	}
	for name, value, rest := item.Fields.Cut(); len(name) > 0; name, value, rest = rest.Cut() {
		if !isRetired(name, value) {
			kept = kept.With(string(name), string(value))
		}
	}
	return kept
}
