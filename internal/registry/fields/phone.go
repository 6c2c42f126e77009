package fields

import (
	"regexp"
	"strings"
)

// A phone number in free text has no one form, and most long numbers in a registry are something
// else. So only these forms count. A false match costs a --publish, and a miss is public for good.
var phoneInText = func() *regexp.Regexp {
	const gap, start = `[\pZ()./-]{0,2}`, `(?:^|[^\pL\pN.:/-])`
	return regexp.MustCompile(strings.Join([]string{
		// after a word that announces it
		`(?i:\b(?:tel|telephone|telefon[eo]?|teléfono|phone|fax|mob|mobile|cell|whatsapp|call)\.?(?: (?:no|nr|number))?)[\pZ:.=+(-]*(?:\d` + gap + `){7}`,
		// with a country code
		`(?:^|[^\pL\pN])\+\pZ?(?:\d` + gap + `){8}`,
		// with a national prefix of 0
		start + `0(?:\d[\pZ()/-]{0,2}){8}`,
		start + `0\d(?:\.\d\d){4}`,
		// as in North America
		start + `\d{3}(?:\)\pZ?|[\pZ.-])\d{3}[.-]\d{4}\b`,
	}, "|"))
}()

// dayFirst is a date that would pass for a number with a national prefix, once a time follows it.
var dayFirst = regexp.MustCompile(`\b\d\d[/-]\d\d[/-](?:19|20)\d\d\b`)

// hasPhoneNumber reports whether a field in which people write what they like plainly has a phone number.
func hasPhoneNumber(name, value string) bool {
	switch name {
	case "descr", "remarks", "netname", "as-name", "city", "name", "org-name", "admin-c", "tech-c", "abuse-c":
	default:
		return false
	}
	digits := 0 // an import asks this of millions of values, and few have enough
	for _, b := range []byte(value) {
		if '0' <= b && b <= '9' {
			digits++
		}
	}
	return digits >= 7 && phoneInText.MatchString(dayFirst.ReplaceAllLiteralString(value, "date"))
}
