package fields

import (
	"fmt"
	"net/mail"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/text/language"

	"meridian.example/cadastre/internal/registry/rpsl"
	"meridian.example/cadastre/number"
)

// A standard is the form of a field's value.
type standard struct {
	fits func(text string) bool
	// want says what to write instead.
	want string
	form form
}

// A form says how a value is cut into the texts that must fit.
type form uint8

const (
	oneWord   form = iota // one line, which may end in a comment
	manyWords             // any number of such lines
	manyNames             // the same, where only a "#" that stands alone starts a comment
	verbatim              // the whole value
)

var (
	date    = standard{isDate, "write the date as 2024-01-31", oneWord}
	mailbox = standard{isMailbox, "write one e-mail address on each line, with nothing around it", manyNames}
	phone   = standard{phoneNumber.MatchString, "write one number on each line, such as +27 21 555 0100", manyWords}
	link    = standard{func(s string) bool { return rpsl.Link(s) != "" }, "write an https, http or mailto URL of up to 512 ASCII characters", verbatim}
)

// Saved RDAP answers are verified by writing them again, so a change to what
// fits a standard needs a new version of their wording.
var standards = map[string]standard{
	"country":           {isCountry, "write a two-letter code of ISO 3166, such as KE", manyWords},
	"status":            {isStatus, "write a status that a regional registry uses, such as ASSIGNED PA", oneWord},
	"created":           date,
	"last-modified":     date,
	"changed":           {isDate, date.want, manyWords},
	"abuse-mailbox":     mailbox,
	"e-mail":            mailbox,
	"phone":             phone,
	"fax-no":            phone,
	"geofeed":           {isGeofeed, "write one https URL of up to 512 ASCII characters", verbatim},
	"geoloc":            {isPosition, "write a latitude and a longitude, such as -1.29 36.82", oneWord},
	"language":          {isLanguage, "write a two-letter code of ISO 639 on each line, such as sw", manyWords},
	"origin":            {isOrigin, "write one AS number on each line, such as AS64496", manyWords},
	"terms-of-service":  link,
	"inaccuracy-report": link,
	"port43":            {func(s string) bool { return rpsl.Host(s) != "" }, "write the WHOIS server's host name or address, without a port", verbatim},
	OtherRegistry:       {rpsl.IsRegistryName, "write its name as delegated files do, such as ripencc", verbatim},
	OtherRDAP:           {isBaseURL, "write the https or http URL that comes before /ip", verbatim},
	LastResortPolicy:    {func(s string) bool { return s == LastResortRequired }, "write required, or remove the field", verbatim},
	rpsl.FieldCountry:   {isCountry, "write a two-letter code of ISO 3166, such as KE", verbatim},
	rpsl.FieldDate:      {rpsl.IsRowDate, "write the day as 20240131", verbatim},
	rpsl.FieldStatus:    {isRowStatus, "write allocated, assigned, available or reserved", verbatim},
	rpsl.FieldRegistry:  {rpsl.IsRegistryName, "write a word of letters, digits, dots and dashes", verbatim},
}

// HasStandard reports whether any value of a field with this name can fail [Check].
func HasStandard(name string) bool {
	_, ok := standards[name]
	return ok
}

// Valid reports whether Check passes a value.
func Valid(name, value string) bool { return Check(name, value) == nil }

// Check reports how a value breaks its field's standard. An empty value, which
// removes the field, passes, and so does any value of a field that has no standard.
func Check(name, value string) error {
	s, ok := standards[name]
	if !ok || value == "" {
		return nil
	}
	texts := s.form.cut(value)
	if len(texts) == 0 || len(texts) > 1 && s.form == oneWord {
		return fmt.Errorf("%s is %.40q, which is not one value; %s", name, value, s.want)
	}
	for _, text := range texts {
		if !s.fits(text) {
			return fmt.Errorf("%s is %.40q, which readers cannot use; %s", name, text, s.want)
		}
	}
	return nil
}

// Usable returns the lines of a stored value that readers may give a meaning to, and the others.
// A mailbox with a display name, which earlier releases took, is usable without that name.
func Usable(name, value string) (usable, rest string) {
	if Valid(name, value) {
		return value, ""
	}
	var good, bad []string
	for line := range strings.SplitSeq(value, "\n") {
		if parsed, err := mail.ParseAddress(rpsl.Name(line)); err == nil && standards[name].form == manyNames && isMailbox(parsed.Address) {
			line = parsed.Address
		}
		if line != "" && Valid(name, line) {
			good = append(good, line)
		} else if line != "" {
			bad = append(bad, line)
		}
	}
	return strings.Join(good, "\n"), strings.Join(bad, "\n")
}

func (f form) cut(value string) (texts []string) {
	if f == verbatim {
		return []string{value}
	}
	for line := range strings.SplitSeq(value, "\n") {
		text := rpsl.Uncomment(line)
		if f == manyNames {
			text = rpsl.Name(line)
		}
		if text != "" {
			texts = append(texts, text)
		}
	}
	return texts
}

// countries are the codes of ISO 3166-1, and then those that registries use beside
// them: for Asia and the Pacific, Europe, Kosovo, and a country that is not known.
const countries = `
AD AE AF AG AI AL AM AO AQ AR AS AT AU AW AX AZ BA BB BD BE BF BG BH BI BJ BL BM BN BO BQ BR BS BT BV BW BY BZ
CA CC CD CF CG CH CI CK CL CM CN CO CR CU CV CW CX CY CZ DE DJ DK DM DO DZ EC EE EG EH ER ES ET FI FJ FK FM FO FR
GA GB GD GE GF GG GH GI GL GM GN GP GQ GR GS GT GU GW GY HK HM HN HR HT HU ID IE IL IM IN IO IQ IR IS IT JE JM JO JP
KE KG KH KI KM KN KP KR KW KY KZ LA LB LC LI LK LR LS LT LU LV LY MA MC MD ME MF MG MH MK ML MM MN MO MP MQ MR MS MT
MU MV MW MX MY MZ NA NC NE NF NG NI NL NO NP NR NU NZ OM PA PE PF PG PH PK PL PM PN PR PS PT PW PY QA RE RO RS RU RW
SA SB SC SD SE SG SH SI SJ SK SL SM SN SO SR SS ST SV SX SY SZ TC TD TF TG TH TJ TK TL TM TN TO TR TT TV TW TZ
UA UG UM US UY UZ VA VC VE VG VI VN VU WF WS YE YT ZA ZM ZW
AP EU XK ZZ`

// isCountry can search the list as text, since a blank lies between any two codes.
func isCountry(text string) bool {
	code := rpsl.Country(text)
	return code != "" && len(text) == 2 && strings.Contains(countries, code)
}

// otherStatuses are those of the five regional registries that are not rpsl.Direct.
var otherStatuses = []string{
	"AGGREGATED-BY-LIR", "ALLOCATED NON-PORTABLE", "ALLOCATED UNSPECIFIED", "ALLOCATED-BY-LIR", "ALLOCATION", "ASSIGNED NON-PORTABLE",
	"ASSIGNED PA", "ASSIGNMENT", "AVAILABLE", "DIRECT ALLOCATION", "DIRECT ASSIGNMENT", "EARLY-REGISTRATION", "LIR-PARTITIONED PA",
	"LIR-PARTITIONED PI", "NOT-SET", "OTHER", "POLICY-RESERVED", "REALLOCATED", "REALLOCATION", "REASSIGNED", "REASSIGNMENT",
	"RESERVED", "SUB-ALLOCATED PA",
}

// status is the form in which statuses are compared.
func status(text string) string { return strings.ToUpper(strings.Join(strings.Fields(text), " ")) }

func isStatus(text string) bool {
	return slices.Contains(otherStatuses, status(text)) || rpsl.Direct(text)
}

func isRowStatus(text string) bool {
	return slices.Contains([]string{"allocated", "assigned", "available", "reserved"}, strings.ToLower(text))
}

func isDate(text string) bool {
	_, day := rpsl.Dates(text)
	return !day.IsZero()
}

// isMailbox refuses a display name, which a vCard's email cannot have, and a domain that is not on the Internet.
func isMailbox(text string) bool {
	parsed, err := mail.ParseAddress(text)
	return err == nil && parsed.Address == text && strings.Contains(text[strings.LastIndexByte(text, '@'):], ".")
}

var phoneNumber = regexp.MustCompile(`^\+?[ (]*[0-9][0-9 ()./-]*(?i:(ext\.?|x) *[0-9]+)?$`)

// isGeofeed demands HTTPS, as RFC 9632 does.
func isGeofeed(text string) bool { return strings.HasPrefix(rpsl.Link(text), "https://") }

func isPosition(text string) bool {
	within := func(word string, most float64) bool {
		degrees, err := strconv.ParseFloat(word, 64)
		return err == nil && degrees >= -most && degrees <= most
	}
	words := strings.Fields(text)
	return len(words) == 2 && within(words[0], 90) && within(words[1], 180)
}

func isLanguage(text string) bool {
	_, err := language.ParseBase(text)
	return err == nil && len(text) == 2
}

func isOrigin(text string) bool {
	r, err := number.Parse(text)
	return err == nil && r.Family == number.ASN && r.First == r.Last && strings.HasPrefix(strings.ToUpper(text), "AS")
}
