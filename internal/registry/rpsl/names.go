package rpsl

import (
	"strings"
	"unicode"

	"meridian.example/cadastre/number"
)

// The fields in which a holding's own record keeps its row of a delegated file.
const (
	FieldRegistry = "delegated-registry"
	FieldCountry  = "delegated-country"
	FieldDate     = "delegated-date"
	FieldStatus   = "delegated-status"
	// FieldTail is the columns after the status, with that column's "|", if they
	// are anything but the holder's id. NoTail stands for no column at all.
	FieldTail = "delegated-tail"
	NoTail    = "none"
)

const (
	// FieldOrganisation is the id of the organisation object that describes a holder.
	FieldOrganisation = "organisation"
	// FieldDuplicates holds, as RPSL text, further objects with a record's range.
	FieldDuplicates = "duplicate-objects"
)

// Class is the RPSL class of a family's objects.
func Class(f number.Family) string {
	switch f {
	case number.IPv4:
		return "inetnum"
	case number.IPv6:
		return "inet6num"
	}
	return "aut-num"
}

// Reserved reports whether no attribute of an object may have this name.
func Reserved(name string) bool {
	switch name {
	case "inetnum", "inet6num", "aut-num", FieldOrganisation, FieldDuplicates:
		return true
	}
	return RowField(name)
}

// RowField reports whether a field keeps a column of a delegated file.
func RowField(name string) bool {
	return name == FieldRegistry || name == FieldCountry || name == FieldDate || name == FieldStatus || name == FieldTail
}

// RegistryName makes text fit the first column of a delegated file.
func RegistryName(text string) string {
	return strings.Map(func(r rune) rune {
		if r < unicode.MaxASCII && (unicode.IsLetter(r) || unicode.IsDigit(r)) || r == '.' || r == '_' {
			return r
		}
		return '-'
	}, text[:min(len(text), 63)])
}

// IsRegistryName reports whether text fits that column as it is.
func IsRegistryName(text string) bool { return text != "" && RegistryName(text) == text }

// CommonRegistry returns the registry that most rows name, if any names one. An export gives it to objects with no source.
func CommonRegistry[Row any](rows []Row, registry func(Row) string) (common string) {
	counts := map[string]int{}
	for _, r := range rows {
		if name := registry(r); IsRegistryName(name) {
			counts[name]++
		}
	}
	for name, count := range counts {
		if count > counts[common] || count == counts[common] && name < common {
			common = name
		}
	}
	return common
}

// NoDate is the date of a row whose date is not known.
const NoDate = "00000000"

// IsRowDate reports whether text is a day written as YYYYMMDD, or NoDate.
func IsRowDate(text string) bool {
	_, ok := parseDate(text)
	return text == NoDate || ok && len(text) == len(NoDate)
}

// Source returns the name in the pool's field "source", which objects have unless they were imported with another. It is "" if that is unset or malformed.
func Source(value string) string {
	if name := Word(value); IsRegistryName(name) {
		return strings.ToUpper(name)
	}
	return ""
}
