package fields

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A phone number in free text has no one form, and most long numbers in a registry are something
// else. So only a few forms count. A false match costs a --publish, and a miss is public for good.
// An import asks about millions of values, and one regular expression for all forms reads only 2 MB a second.

// hasPhoneNumber reports whether a field in which people write what they like plainly has a phone number.
func hasPhoneNumber(name, value string) bool {
	switch name {
	case "descr", "remarks", "netname", "as-name", "city", "name", "org-name", "admin-c", "tech-c", "abuse-c":
		return hasPhoneForm(value) && hasPhoneForm(dayFirst.ReplaceAllLiteralString(value, "date"))
	}
	return false
}

// dayFirst is a date that would pass for a number with a national prefix, once a time follows it.
var dayFirst = regexp.MustCompile(`\b\d\d[/-]\d\d[/-](?:19|20)\d\d\b`)

func hasPhoneForm(text string) bool {
	for i := 0; i < len(text); i++ {
		if !isDigit(text[i]) {
			continue
		}
		if startsPhoneNumber(text[:i], text[i:]) {
			return true
		}
		// No form starts inside an address, a prefix or a date.
		for i+1 < len(text) && (isDigit(text[i+1]) || isJoiner(text[i+1])) {
			i++
		}
	}
	return false
}

// inGroups is a number as France or North America writes it.
var inGroups = regexp.MustCompile(`^(?:0\d(?:\.\d\d){4}|\d{3}(?:\)\pZ?|[\pZ.-])\d{3}[\pZ.-]\d{4}\b)`)

// startsPhoneNumber reports whether text, which starts with a digit, starts with a phone number.
func startsPhoneNumber(before, text string) bool {
	const punctuation, longestInGroups = "()./-", 20
	switch {
	case !hasDigits(text, 7, punctuation):
		return false
	case announcesNumber(before):
		return true
	case endsInPlus(before) && hasDigits(text, 8, punctuation):
		return true
	case endsInWord(before, ".:/-"):
		return false
	case text[0] == '0' && hasDigits(text[1:], 8, "()/-"): // a national prefix
		return true
	}
	return hasDigits(text, 10, punctuation) && inGroups.MatchString(text[:min(len(text), longestInGroups)])
}

// hasDigits reports whether text starts with n digits, with at most two blanks or marks of punctuation between each two.
func hasDigits(text string, n int, punctuation string) bool {
	const widestGap = 2
	gap := widestGap
	for _, r := range text {
		if r < utf8.RuneSelf && isDigit(byte(r)) {
			if n, gap = n-1, 0; n == 0 {
				return true
			}
		} else if gap++; gap > widestGap || !isSpace(r) && !strings.ContainsRune(punctuation, r) {
			break
		}
	}
	return false
}

var phoneWords = strings.Fields("tel telephone telefon telefone telefono teléfono phone fax mob mobile cell whatsapp call")

// announcesNumber reports whether text ends as "Tel: " or "fax no. " does.
func announcesNumber(text string) bool {
	text = strings.TrimRightFunc(text, func(r rune) bool { return isSpace(r) || strings.ContainsRune(":.=+(-", r) })
	for _, noun := range []string{" no", " nr", " number"} {
		if rest, ok := cutSuffixFold(text, noun); ok {
			text = strings.TrimSuffix(rest, ".")
			break
		}
	}
	return slices.ContainsFunc(phoneWords, func(word string) bool {
		rest, ok := cutSuffixFold(text, word)
		return ok && !endsInWord(rest, "_")
	})
}

// endsInPlus reports whether text ends in the sign that goes before a country code.
func endsInPlus(text string) bool {
	if r, size := utf8.DecodeLastRuneInString(text); isSpace(r) {
		text = text[:len(text)-size]
	}
	rest, ok := strings.CutSuffix(text, "+")
	return ok && !endsInWord(rest, "")
}

// endsInWord reports whether text ends in a letter, a digit, or one of the marks that join words.
func endsInWord(text, joiners string) bool {
	r, size := utf8.DecodeLastRuneInString(text)
	return size > 0 && (unicode.IsLetter(r) || unicode.IsNumber(r) || strings.ContainsRune(joiners, r))
}

func cutSuffixFold(text, suffix string) (rest string, found bool) {
	at := len(text) - len(suffix)
	if at < 0 || !strings.EqualFold(text[at:], suffix) {
		return text, false
	}
	return text[:at], true
}

func isDigit(b byte) bool { return '0' <= b && b <= '9' }

func isJoiner(b byte) bool { return b == '.' || b == ':' || b == '/' || b == '-' }

// isSpace is false for the end of a line, which no phone number spans.
func isSpace(r rune) bool { return r == ' ' || r >= utf8.RuneSelf && unicode.Is(unicode.Z, r) }
