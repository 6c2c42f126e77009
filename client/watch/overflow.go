package watch

import (
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"path/filepath"
	"strings"

	"meridian.example/cadastre/client"
	"meridian.example/cadastre/entry"
	"meridian.example/cadastre/internal/base/durable"
)

// An overflow is a directory of the lists that are too long for a position. Such a position has
// a short form of the list, then # and the digest of the whole, which is the name of its file.
// No file is ever replaced by another list, so every position that was printed goes on working.
type overflow struct{ dir string }

func overflowOf(c *client.Client) overflow { return overflow{filepath.Join(c.Dir(), "watch")} }

func digestOf(list string) string {
	sum := sha256.Sum256([]byte(list))
	return hex.EncodeToString(sum[:])
}

// keep returns what a position has for a list, even if it fails to store the whole.
func (o overflow) keep(short, whole string) (string, error) {
	if short == whole {
		return whole, nil
	}
	digest := digestOf(whole)
	err := o.write(digest, whole)
	if err != nil {
		err = fmt.Errorf("a list that is too long for the position could not be stored: %w", err)
	}
	return short + "#" + digest, err
}

func (o overflow) write(name, text string) error {
	if err := durable.Reporting.MkdirAll(o.dir, 0o700); err != nil {
		return err
	}
	return durable.Reporting.WriteFile(filepath.Join(o.dir, name), []byte(text), 0o600)
}

// restore returns the whole list. If its file is gone or damaged, it returns the short form, and the digest of what is missing.
func (o overflow) restore(text string) (list, missing string) {
	short, digest, shortened := strings.Cut(text, "#")
	if !shortened {
		return text, ""
	}
	whole, err := durable.ReadFile(filepath.Join(o.dir, filepath.Base(digest)))
	if err != nil || digestOf(string(whole)) != digest {
		return short, digest
	}
	return string(whole), ""
}

// keepLast stores a position, for a watch that is given only its index.
func (o overflow) keepLast(p Position) error {
	text := p.String()
	if err := o.write("keys-"+p.Holder, text+"\n"+digestOf(text)); err != nil {
		return fmt.Errorf("the position could not be stored, so give the next watch all of it: %w", err)
	}
	return nil
}

// last returns the stored position of a holder, if that is at an entry.
func (o overflow) last(holder entry.HolderID, next uint64) (Position, bool) {
	file, _ := durable.ReadFile(filepath.Join(o.dir, "keys-"+holder.String())) // without it, the registry's list is believed
	text, digest, _ := strings.Cut(string(file), "\n")
	p, err := ParsePosition(text)
	return p, err == nil && digest == digestOf(text) && p.Next == next
}
