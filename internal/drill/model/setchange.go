package model

import (
	"crypto/sha256"
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
)

// A SetChange is what an edit-record says under "Set changes" in docs/spec/entries.md.
type SetChange struct {
	Action string
	Set    Set
	Text   string
	Pages  []Hash
	For    Hash
}

// A Set is a NAME, and the AS number with which that begins.
type Set struct {
	AS   Range
	Name string
}

func (r Range) isOneAS() bool  { return r.Family == 1 && r.First == r.Last }
func (r Range) asText() string { return "AS" + r.First.big().String() }

// SetOf returns the set whose NAME is the AS number, a colon and rest.
func SetOf(as Range, rest string) Set { return Set{as, as.asText() + ":" + rest} }

func (s Set) wellNamed() bool {
	return s.AS.isOneAS() && len(s.Name) <= 200 && strings.HasPrefix(s.Name, s.AS.asText()+":")
}

// SetForm returns nil unless c has the form of a set change, in whatever version.
func (c *Change) SetForm() *SetChange {
	if !c.names("-set") {
		return nil
	}
	sc := &SetChange{Action: c.Fields["-set"], Set: Set{c.Name.Range, c.Fields["-set-name"]}}
	if c.Op != EditRecord || c.Name.Assignment || !sc.Set.wellNamed() {
		return nil
	}
	exactly := map[string]string{"-set": sc.Action, "-set-name": sc.Set.Name, FieldFor(sc.Set.Name): ""}
	var members []string
	for i := range 7 {
		field := fmt.Sprint("members-", i)
		if c.Fields[field] == "" {
			break
		}
		members, exactly[field] = append(members, c.Fields[field]), c.Fields[field]
	}
	sc.Text = strings.Join(members, "\n")

	var complete bool
	switch sc.Action {
	case "replace", "add", "remove":
		if pages := distinctHashes(c.Fields["pages"]); members == nil && 1 <= len(pages) && len(pages) <= 126 {
			sc.Pages, exactly["pages"] = pages, c.Fields["pages"]
		}
		complete = members != nil || sc.Pages != nil || sc.Action == "replace"
	case "end":
		complete = members == nil
	case "page":
		if ids := distinctHashes(c.Fields["for"]); len(ids) == 1 {
			sc.For, exactly["for"], complete = ids[0], c.Fields["for"], members != nil
		}
	}
	if !complete || !maps.Equal(c.Fields, exactly) {
		return nil
	}
	return sc
}

// setChange returns nil unless c is a set change in this version of the rules.
func (c *Change) setChange(version int) *SetChange {
	if version < 7 {
		return nil
	}
	return c.SetForm()
}

func (sc *SetChange) pageHash() Hash { return sha256.Sum256([]byte(sc.Text)) }

var hashText = regexp.MustCompile(`^[0-9a-f]{64}$`)

// distinctHashes returns nil unless each line of text is a hash, and no two are the same.
func distinctHashes(text string) (hashes []Hash) {
	for line := range strings.SplitSeq(text, "\n") {
		h, _ := hexKey(line)
		if !hashText.MatchString(line) || slices.Contains(hashes, Hash(h)) {
			return nil
		}
		hashes = append(hashes, Hash(h))
	}
	return hashes
}

var oldSetField = regexp.MustCompile(`^as-set-(page(-[1-3])?|[0-9a-f]{16}|edit-[0-9a-f]{2})$`)

// retired reports whether an import and the conversion take this field out of a record of kind holding.
func retired(field string) bool { return field == "-set" || oldSetField.MatchString(field) }

// writesOldSets reports whether c, which is no set change, is superseded for the fields that it names.
func (s *State) writesOldSets(c *Change) bool {
	if s.Version < 7 || c.Op < CreateRecord || c.Name.Assignment {
		return false
	}
	for field, value := range c.Fields {
		if field == "-set" || value != "" && oldSetField.MatchString(field) {
			return true
		}
	}
	return false
}
