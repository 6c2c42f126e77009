package model

import (
	"encoding/binary"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
)

// This is the table of terms under "Converting AS sets" in docs/spec/rules.md.

func blank(c rune) bool {
	return 0x09 <= c && c <= 0x0d || 0x2000 <= c && c <= 0x200a || strings.ContainsRune(" \u0085\u00a0\u1680\u2028\u2029\u202f\u205f\u3000", c)
}

func upperCase(text string) string {
	return strings.Map(func(c rune) rune {
		switch {
		case 'a' <= c && c <= 'z':
			return c - 'a' + 'A'
		case c == 0x017f:
			return 'S'
		case c == 0x0131:
			return 'I'
		}
		return c
	}, text)
}

// decimal reads digits whose value fits so many bits.
func decimal(text string, bits int) (uint64, bool) {
	value, err := strconv.ParseUint(text, 10, bits)
	return value, err == nil
}

func single(family byte, value []byte) Range {
	var n Number
	copy(n[16-len(value):], value)
	return Range{family, n, n}
}

// oldAS, oldAddress and oldNumber return the zero Range for any other text.
func oldAS(text string) Range {
	rest, prefixed := strings.CutPrefix(upperCase(text), "AS")
	if prefixed {
		rest = strings.TrimLeftFunc(strings.TrimPrefix(rest, "N"), blank)
	}
	value, ok := decimal(rest, 32)
	if before, after, dotted := strings.Cut(rest, "."); dotted && prefixed {
		high, highOK := decimal(before, 16)
		low, lowOK := decimal(after, 16)
		value, ok = high<<16|low, highOK && lowOK
	}
	if !ok {
		return Range{}
	}
	return single(1, binary.BigEndian.AppendUint32(nil, uint32(value)))
}

func oldAddress(text string) Range {
	address, err := netip.ParseAddr(strings.TrimSuffix(strings.TrimPrefix(text, "["), "]"))
	switch {
	case err != nil || address.Zone() != "":
		return Range{}
	case address.Is4():
		return single(4, address.AsSlice())
	}
	return single(6, address.AsSlice())
}

func oldNumber(text string) Range {
	if before, length, slashed := strings.Cut(text, "/"); slashed {
		for !strings.Contains(before, ":") && strings.Count(before, ".") < 3 {
			before += ".0"
		}
		if r := oldAddress(before); strings.TrimLeft(length, "0") == strconv.Itoa(8*Widths[r.Family]) {
			return r
		}
		return Range{}
	}
	one := func(text string) Range {
		text = strings.TrimFunc(text, blank)
		if r := oldAS(text); r != (Range{}) {
			return r
		}
		return oldAddress(text)
	}
	first, second, twice := strings.Cut(strings.ReplaceAll(text, "\u2013", "-"), "-")
	if twice && one(first) != one(second) {
		return Range{}
	}
	return one(first)
}

var (
	setPart     = regexp.MustCompile(`^AS-[A-Z0-9_-]*[A-Z0-9]$`)
	oldPageHash = regexp.MustCompile(`^[0-9a-f]{32}$`)
)

// spelling reads a member.
func spelling(text string) (string, bool) {
	parts, matching := strings.Split(upperCase(text), ":"), 0
	for i, part := range parts {
		if setPart.MatchString(part) {
			matching++
		} else if r := oldNumber(part); r.Family == 1 {
			parts[i] = r.asText()
		} else {
			return "", false
		}
	}
	return strings.Join(parts, ":"), len(text) <= 200 && (len(parts) == 1 || matching > 0)
}

// spellings reads members between blanks and commas.
func spellings(text string) (members []string, ok bool) {
	for _, word := range strings.FieldsFunc(text, func(c rune) bool { return blank(c) || c == ',' }) {
		member, ok := spelling(word)
		if !ok {
			return nil, false
		}
		members = append(members, member)
	}
	return members, true
}

// An oldList is a list or an edit of version 6.
type oldList struct {
	set     Set
	seen    uint64
	members []string
	pages   []oldPage

	// Only an edit has these.
	removes bool
	slot    int
	field   string
}

type oldPage struct {
	number Range
	hash   string
}

// readOldList reads a value in the record of this AS number.
func readOldList(as Range, value string) (l oldList, ok bool) {
	lines := strings.Split(value, "\n")
	name, ok := spelling(lines[0])
	if !ok || !strings.HasPrefix(name, as.asText()+":") {
		return l, false
	}
	l.set = Set{as, name}
	for _, line := range lines[1:] {
		if rest, isSeen := strings.CutPrefix(line, "seen "); isSeen {
			l.seen, ok = decimal(rest, 64)
		} else if words := strings.FieldsFunc(line, blank); len(words) == 3 && words[0] == "page" {
			page := oldPage{oldNumber(words[1]), words[2]}
			l.pages, ok = append(l.pages, page), page.number != Range{} && oldPageHash.MatchString(page.hash)
		} else {
			var members []string
			members, ok = spellings(line)
			l.members = append(l.members, members...)
		}
		if !ok {
			return l, false
		}
	}
	return l, true
}

func readOldEdit(as Range, value string) (oldList, bool) {
	if rest, adds := strings.CutPrefix(value, "add to "); adds {
		return readOldList(as, rest)
	}
	rest, removes := strings.CutPrefix(value, "remove from ")
	l, ok := readOldList(as, rest)
	l.removes = true
	return l, ok && removes && l.pages == nil
}
