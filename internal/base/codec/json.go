package codec

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"regexp"
	"strings"
)

var byteOrderMark = []byte("\uFEFF")

// StrictJSON is json.Unmarshal for files that people read as well as programs.
// It refuses unknown and repeated keys and trailing data, with which a file could
// show a reader one thing and the program another. It allows a byte order mark.
func StrictJSON(file []byte, v any) error {
	file = bytes.TrimPrefix(file, byteOrderMark)
	d := json.NewDecoder(bytes.NewReader(file))
	d.DisallowUnknownFields()
	if err := d.Decode(v); err != nil {
		return locate(file, err)
	}
	if _, err := d.Token(); !errors.Is(err, io.EOF) {
		return errors.New("there is more after the closing brace")
	}
	d = json.NewDecoder(bytes.NewReader(file))
	d.UseNumber()
	return distinctKeys(d)
}

// locate gives a decoding error its line, and the file's terms in place of Go's.
func locate(file []byte, err error) error {
	if e, ok := errors.AsType[*json.SyntaxError](err); ok {
		return fmt.Errorf("line %d: %w", lineAt(file, e.Offset), err)
	}
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok && e.Field != "" {
		return fmt.Errorf("line %d: %q cannot take this %.60s", lineAt(file, e.Offset), e.Field, e.Value)
	} else if ok {
		return fmt.Errorf("line %d: it cannot be this %.60s", lineAt(file, e.Offset), e.Value)
	}
	return err
}

// lineAt is the number of the line that has the byte before offset.
func lineAt(file []byte, offset int64) int {
	return 1 + bytes.Count(file[:min(max(offset-1, 0), int64(len(file)))], []byte("\n"))
}

// distinctKeys consumes one value of well-formed JSON.
func distinctKeys(d *json.Decoder) error {
	open, err := d.Token()
	if _, nested := open.(json.Delim); !nested {
		return err
	}
	seen := map[string]bool{}
	for d.More() {
		if open == json.Delim('{') {
			token, _ := d.Token()
			key, _ := token.(string)
			// Package json matches keys whatever their case.
			folded := strings.ToLower(strings.ToUpper(key))
			if seen[folded] {
				return fmt.Errorf("the key %.60q appears twice", key)
			}
			seen[folded] = true
		}
		if err := distinctKeys(d); err != nil {
			return err
		}
	}
	_, err = d.Token()
	return err
}

// VersionedJSON is StrictJSON for an object whose "format" key gives its kind
// and version. Any format but want is refused as such, whatever else is wrong.
func VersionedJSON(file []byte, want string, v any) error {
	got := FormatOf(file)
	if got != want && got != "" {
		return fmt.Errorf("its format is %.60q, and this release reads only %q", got, want)
	}
	if err := StrictJSON(file, v); err != nil {
		return err
	}
	if got == "" {
		return fmt.Errorf(`it lacks "format": %q`, want)
	}
	return nil
}

// Quotes inside a JSON string are escaped, so no text in a file can match this.
var formatKey = regexp.MustCompile(`"format"\s*:\s*"([^"]*)"`)

// FormatOf returns the "format" that a JSON object claims, or "". It reads no
// further than that key, so a file that was cut short is still recognized.
func FormatOf(file []byte) string {
	if bytes.HasPrefix(bytes.TrimLeft(file, "\uFEFF \t\r\n"), []byte("{")) {
		if found := formatKey.FindSubmatch(file); found != nil {
			return string(found[1])
		}
	}
	return ""
}
