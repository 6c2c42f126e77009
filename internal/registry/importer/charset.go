package importer

import (
	"bytes"
	"fmt"
	"strings"
	"unicode/utf8"

	"golang.org/x/text/encoding"
	"golang.org/x/text/encoding/charmap"
	"golang.org/x/text/encoding/htmlindex"

	"meridian.example/cadastre/entry"
)

// A charset is what the operator says that the files' bytes mean. The zero one is UTF-8.
// Nothing is detected: most bytes are some text in most character sets, and the log is permanent.
type charset struct {
	name    string
	decoder *encoding.Decoder
	// mixed says that each line is either in UTF-8 or in this set, as in a database that stored what was typed.
	mixed bool
	// singleByte says that each byte is a character.
	singleByte bool
	// escapes says that the set has only seven bits, so each of its lines is also UTF-8. An escape sequence then tells them apart.
	escapes bool
}

// parseCharset reads the value of --charset: a name, or "utf-8," and a name.
func parseCharset(text string) (c charset, err error) {
	if text == "" {
		return c, nil
	}
	for label := range strings.SplitSeq(text, ",") {
		set, err := htmlindex.Get(label)
		if err != nil {
			return c, fmt.Errorf("--charset: %.40q is not a character set such as windows-1252, iso-8859-2, windows-1251, gbk or shift_jis", label)
		}
		name, _ := htmlindex.Name(set) // Get has just given it
		const sample = "a: 1|2\n"
		switch decoded, _ := set.NewDecoder().String(sample); {
		case name == "utf-8":
			c.mixed = true
		case decoded != sample:
			return c, fmt.Errorf("--charset: files in %s cannot be read line by line; save them as UTF-8, or as UTF-16 with a byte-order mark, which needs no flag", label)
		case c.decoder != nil:
			return c, fmt.Errorf("--charset: nothing tells %s from %s; convert the files to one of them", name, c.name)
		default:
			c.name, c.decoder = name, set.NewDecoder()
			_, c.singleByte = set.(*charmap.Charmap)
			c.escapes = name == "iso-2022-jp"
		}
	}
	return c, nil
}

// decodeLine turns the current line into UTF-8, with a blank for each control character.
func (l *loader) decodeLine(in *lines) error {
	if l.charset.decoder == nil && entry.IsText(in.text) || isPlainASCII(in.text) {
		return nil
	}
	c, isUTF8 := l.charset, utf8.Valid(in.text)
	if c.decoder == nil && !isUTF8 {
		return fmt.Errorf("%s: %.60q is not UTF-8; give the file's character set, as in --charset windows-1251, or --charset utf-8,windows-1252 if only some lines are in it", in.at, in.text)
	}
	unreadable := false
	if c.decoder != nil && (!isUTF8 || !c.mixed || c.escapes && isASCII(in.text) && bytes.IndexByte(in.text, escape) >= 0) {
		raw := in.text
		in.text, _ = c.decoder.Bytes(raw) // it replaces, and never fails
		unreadable = bytes.ContainsRune(in.text, utf8.RuneError)
		// Two bytes of a larger set often happen to be UTF-8, so there only a whole line counts.
		if (isUTF8 || c.singleByte) && !isASCII(bytes.ToValidUTF8(raw, nil)) {
			l.lose(LossDoubtfulText, in.at, Note, "this line has characters in UTF-8, and as %s it reads %.80q", c.name, in.text)
		}
		if l.report.Decoded.Lines++; l.report.Decoded.Lines == 1 {
			l.report.Decoded.Charset, l.report.Decoded.First, l.report.Decoded.Text = c.name, in.at, string(in.text)
		}
	}
	if unreadable {
		l.lose(LossBadCharacters, in.at, Note, "%.80q has a byte that is no character of %s, which becomes U+FFFD", in.text, c.name)
	}
	if bytes.ContainsFunc(in.text, isControl) {
		l.lose(LossBadCharacters, in.at, Note, "%.80q has a control character, which becomes a blank", in.text)
		in.text = bytes.Map(func(r rune) rune {
			if isControl(r) {
				return ' '
			}
			return r
		}, in.text)
	}
	return nil
}

const escape = 0x1b

// isControl is false for a tab, which is one of RPSL's blanks.
func isControl(r rune) bool { return r < ' ' && r != '\t' || r == 0x7f }

func isPlainASCII(text []byte) bool {
	for _, c := range text {
		if c >= utf8.RuneSelf || isControl(rune(c)) {
			return false
		}
	}
	return true
}

func isASCII(text []byte) bool {
	return !bytes.ContainsFunc(text, func(r rune) bool { return r >= utf8.RuneSelf })
}
