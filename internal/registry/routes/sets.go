package routes

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"meridian.example/cadastre/number"
)

const (
	setFieldPrefix = "as-set-"
	setFieldDigits = 16
	// FieldAliases lists those of an AS number's sets that were known by their [ShortName] before the import.
	FieldAliases = "as-set-aliases"
	// FieldPageOf names the set that a page belongs to.
	FieldPageOf = "as-set-page"
)

// pageFields hold a page's members. One more would pass the limit on a record.
var pageFields = [...]string{"as-set-page-1", "as-set-page-2", "as-set-page-3"}

func isSetField(name string) bool {
	digits, ok := strings.CutPrefix(name, setFieldPrefix)
	return ok && len(digits) == setFieldDigits && isHex(digits)
}

func isHex(text string) bool { return strings.Trim(text, "0123456789abcdef") == "" }

// IsPageField reports whether a field is one of a page.
func IsPageField(name string) bool {
	return name == FieldPageOf || slices.Contains(pageFields[:], name)
}

// BlankPage returns all the fields of a page, with no values.
func BlankPage() map[string]string {
	blank := map[string]string{FieldPageOf: ""}
	for _, name := range pageFields {
		blank[name] = ""
	}
	return blank
}

const hashDigits = 32

func hashOf(text string) string {
	sum := sha256.Sum256([]byte(text))
	return hex.EncodeToString(sum[:hashDigits/2])
}

// A Set is an AS set (RFC 2622, 5.1). It lies in the record of the AS number that
// begins its name, so only that number's holder can have the name.
type Set struct {
	Name string
	// Members are the AS numbers and names of sets that were last signed as a whole. Those on Pages count too.
	Members []string
	Pages   []Page
	// Seen is the size of the log when that was drafted. It puts a set's lists in order.
	Seen  uint64
	Edits []Edit
	// Unlisted says that an answer has no room for the members, and Incomplete that it has only those that are left.
	Unlisted, Incomplete bool
}

// A Page is part of a large set, in the routing record of one address, which no lookup of
// other numbers passes. The set has its hash, so whoever holds that address cannot add a member.
type Page struct {
	At   number.Range `json:"at"`
	Hash string       `json:"hash"`
}

var setWord = regexp.MustCompile(`^AS-[A-Z0-9_-]*[A-Z0-9]$`)

// ParseMember returns an AS number or any set's name in its one spelling.
func ParseMember(text string) (string, error) {
	parts, named := strings.Split(strings.ToUpper(text), ":"), false
	for i, part := range parts {
		if strings.HasPrefix(part, "AS-") && setWord.MatchString(part) {
			named = true
		} else if asn, err := ParseASN(part); err == nil {
			parts[i] = asn.String()
		} else {
			parts[i] = ""
		}
	}
	if len(text) > 200 || slices.Contains(parts, "") || len(parts) > 1 && !named {
		return "", fmt.Errorf("%.40q is neither an AS number nor a set's name, such as AS64496:AS-CUSTOMERS", text)
	}
	return strings.Join(parts, ":"), nil
}

// IsSetName reports whether a parsed member is a set, and not an AS number.
func IsSetName(member string) bool { return strings.Contains(member, "-") }

// ParseMembers reads a list with blanks or commas, and returns it sorted and without repeats.
func ParseMembers(list string) ([]string, error) {
	members, err := parseEach(words(list), ParseMember)
	slices.Sort(members)
	return slices.Compact(members), err
}

// ParseSetName reads a name that begins with its owner.
func ParseSetName(text string) (name string, owner ASN, err error) {
	name, _ = ParseMember(text)
	first, _, nested := strings.Cut(name, ":")
	if owner, err = ParseASN(first); err != nil || !nested {
		return "", 0, fmt.Errorf("%.40q is not a set's name that begins with its holder's AS number, such as AS64496:AS-CUSTOMERS", text)
	}
	return name, owner, nil
}

// ShortName is a set's name without the AS numbers at its front, such as AS-EXAMPLE.
func ShortName(name string) string { return name[max(0, strings.Index(name, "AS-")):] }

// Field is the name of s's field. A set's own name can be too long for one.
func (s Set) Field() string { return hashedField(s.Name) }

func hashedField(text string) string { return setFieldPrefix + hashOf(text)[:setFieldDigits] }

// Value is that field's value.
func (s Set) Value() string {
	lines := []string{s.Name}
	if s.Seen > 0 {
		lines = append(lines, seenPrefix+strconv.FormatUint(s.Seen, 10))
	}
	if len(s.Members) > 0 {
		lines = append(lines, strings.Join(s.Members, " "))
	}
	for _, p := range s.Pages {
		lines = append(lines, fmt.Sprintf("page %s %s", p.At, p.Hash))
	}
	return strings.Join(lines, "\n")
}

const seenPrefix = "seen "

func parseSet(numbers number.Range, field, value string) (Set, error) {
	s, err := parseList(numbers, value)
	if err == nil && field != s.Field() {
		err = fmt.Errorf("%s belongs in the field %s", s.Name, s.Field())
	}
	return s, err
}

func parseList(numbers number.Range, value string) (s Set, err error) {
	lines := strings.Split(value, "\n")
	var owner ASN
	if s.Name, owner, err = ParseSetName(lines[0]); err != nil {
		return s, err
	}
	if owner.Range() != numbers {
		return s, fmt.Errorf("%s belongs in the record of %s", s.Name, owner)
	}
	var listed []string
	for _, line := range lines[1:] {
		if size, found := strings.CutPrefix(line, seenPrefix); found {
			if s.Seen, err = strconv.ParseUint(size, 10, 64); err != nil {
				return s, fmt.Errorf("%.40q does not give a size of the log", line)
			}
			continue
		}
		parts := strings.Fields(line)
		if len(parts) != 3 || parts[0] != "page" {
			listed = append(listed, line)
			continue
		}
		at, err := number.Parse(parts[1])
		if err != nil || at.First != at.Last || len(parts[2]) != hashDigits || !isHex(parts[2]) {
			return s, fmt.Errorf("%.80q does not give a page's address and hash", line)
		}
		s.Pages = append(s.Pages, Page{at, parts[2]})
	}
	s.Members, err = ParseMembers(strings.Join(listed, " "))
	return s, err
}

func pageText(fields map[string]string) string {
	return fields[pageFields[0]] + "\n" + fields[pageFields[1]] + "\n" + fields[pageFields[2]]
}

// PageText returns the text of the page in a record's fields.
func PageText(fields map[string]string) string { return pageText(fields) }

// PageHash is how a list names the page with this text.
func PageHash(text string) string { return hashOf(text) }

// Members returns the members in the fields of p's record, if they still have that page of a set.
func (p Page) Members(set string, fields map[string]string) ([]string, error) {
	text := pageText(fields)
	if hashOf(text) != p.Hash {
		moved := map[string]string{}
		for field, aside := range p.FieldsAside(set) {
			moved[field] = fields[aside]
		}
		text = pageText(moved)
	}
	if hashOf(text) != p.Hash {
		return nil, fmt.Errorf("its page at %s was changed or transferred", p.At)
	}
	return ParseMembers(text)
}
