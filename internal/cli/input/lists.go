package input

import (
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode"
	"unicode/utf8"

	"meridian.example/cadastre/sig"
)

// maxListBytes is room for a million indexes.
const maxListBytes = 16 << 20

// ReadList returns the words in a flag's values, between commas and blanks. @FILE stands for those in a file.
func ReadList(values []string) (words []string, err error) {
	for _, value := range values {
		if path, isFile := strings.CutPrefix(value, "@"); isFile {
			if value, err = ReadText(path, maxListBytes, asList); err != nil {
				return nil, err
			}
		}
		words = append(words, strings.FieldsFunc(value, func(r rune) bool { return r == ',' || unicode.IsSpace(r) })...)
	}
	return words, nil
}

// groupedRow is a row of a spreadsheet's column that has thousands separators.
var groupedRow = regexp.MustCompile(`(?im)^[ \t]*(?:AS)?[1-9]\d{0,2}(?:[,\x{a0}\x{202f}]\d{3})+[ \t\r]*$`)

// asList refuses a column in which a comma, or a space that does not break, may be part of a number.
func asList(file []byte) (string, error) {
	text, err := asText(file)
	if row := groupedRow.FindString(text); row != "" && strings.Contains(strings.TrimSpace(text), "\n") {
		return "", groupedError(row)
	}
	return text, err
}

func groupedError(row string) error {
	return fmt.Errorf("%.40q may be one number or several: remove each separator, or put a blank after it", strings.TrimSpace(row))
}

// CheckUngrouped refuses a flag's value that is a list of indexes, and also one index with thousands separators, in a log of this size.
func CheckUngrouped(values []string, size uint64) error {
	for _, value := range values {
		words, _ := ReadList([]string{groupedRow.FindString(value)}) // That names no file.
		if index, err := parseIndex(strings.Join(words, "")); err == nil && index < size {
			return groupedError(value)
		}
	}
	return nil
}

func asText(file []byte) (string, error) {
	if !utf8.Valid(file) {
		return "", errors.New("not UTF-8")
	}
	return strings.TrimPrefix(string(file), "\ufeff"), nil
}

// ReadIndexes reads a list of entries' indexes.
func ReadIndexes(values []string) ([]uint64, error) {
	words, err := ReadList(values)
	if err != nil {
		return nil, err
	}
	return Each(words, parseIndex)
}

func parseIndex(word string) (uint64, error) {
	index, err := strconv.ParseUint(word, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%.40q is not the index of an entry", word)
	}
	return index, nil
}

// A KeyAt is a key and an entry.
type KeyAt struct {
	Key   sig.PublicKey
	Index uint64
}

// ReadKeysAt reads a flag's list of KEY@INDEX.
func ReadKeysAt(flag string, values []string, findKey func(string) (sig.PublicKey, error)) (list []KeyAt, err error) {
	words, err := ReadList(values)
	if err == nil {
		list, err = Each(words, func(word string) (item KeyAt, err error) {
			at := strings.LastIndexByte(word, '@')
			if at < 0 {
				return item, fmt.Errorf("%.80q lacks its entry: write KEY@INDEX", word)
			}
			if item.Index, err = parseIndex(word[at+1:]); err == nil {
				item.Key, err = findKey(word[:at])
			}
			return item, err
		})
	}
	if err != nil {
		return nil, fmt.Errorf("--%s: %w", flag, err)
	}
	return list, nil
}
