package modeltest

import (
	"crypto/sha256"
	"fmt"
	"strings"

	"meridian.example/cadastre/internal/drill/model"
)

// Ways to write what version 6 stored, and near misses. The first of each list is the usual one.
var (
	setNumberTexts = [][]string{
		{"AS1", "as1", "1", "AS01", "ASN1", "aſn\u00a01", "AS0.1", "0.1", " AS1\u3000", "AS1-1", "1 \u2013 AS0.01", "AS1-AS2", "AS+1", "AS 0. 1", "AS1/32", "1-1-1", "AS N1", "[1]", "AS1\u200b", "AS1_"},
		{"AS65538", "AS1.2", "asn 1.02", "1.2", "65538", "AS0.65538", "AS1.2.0", "AS1"},
	}
	pageNumberTexts = [][]string{
		{"10.0.0.0", "10/32", "10.0/032", "[10.0.0.0]", "[10.0.0.0", "10.0.0.0]/32", "[10/32", "10]/32", "10.0.0.0-[10.0.0.0]", "10.0.0.0\u201310.0.0.0", "010.0.0.0", "10.0.0.0/31", "10.0.0.0/+32", "10.0.0", "10/32-10/32", "[[10.0.0.0]]", "10./32", "10.0.0.0/128"},
		{"::ffff:a00:0", "::FFFF:10.0.0.0", "[::ffff:a00:0]", "0:0:0:0:0:ffff:0a00:0/0128", "::ffff:a00:0%a", "::ffff:10.0.0.0/32", "::ffff:00a00:0", "::ffff:a00:0-10.0.0.0", "::ffff:a00:0-::ffff:10.0.0.0"},
		setNumberTexts[0],
	}
	memberTexts = []string{
		"AS2", "as2", "2", "ASN02", "AS0.2", "AS2-2", "aſ-ı", "AS-I", "AS-X_", "AS-", "AS--1", "AS-É", "2:as-x", "AS2:AS3", "AS-X:AS-Y:3", "AS-X:", "RS-X", "AS-ANY", "AS0", "page", "seen",
		"AS4294967295", "AS4294967296", "AS65535.65535", "AS65536.0", "10.0.0.0", "2/32", "AS-" + strings.Repeat("X", 197), "AS-" + strings.Repeat("X", 198), "AS-" + strings.Repeat("ſ", 99), "2:AS-" + strings.Repeat("X", 195),
	}
)

// An oldWrite is fields for a number's own record.
type oldWrite struct {
	number model.Range
	values map[string]string
}

func (g *tangle) spelled(texts []string) string {
	return oneOf(g.dice, texts[0], texts[0], pick(g.dice, texts))
}

func (g *tangle) oldMembers() string {
	var words []string
	for range g.IntN(4) {
		words = append(words, oneOf(g.dice, fmt.Sprint("AS", 8+g.IntN(4)), g.spelled(memberTexts)))
	}
	return strings.Join(words, g.spelled([]string{" ", ",", " , ", "\n", "\u0085", "\u1680", "\u200a", "\u2028", "\u202f", "\u205f", "\u180e", "\ufeff"}))
}

// oldSet returns the writes of a list or an edit of version 6, and of its pages.
func (g *tangle) oldSet() (writes []oldWrite) {
	n := oneOf(g.dice, 0, 0, 1)
	rest := rarely(g.dice, oneOf(g.dice, "AS-A", "AS-B"), "AS-A:AS7", "AS7", "AS-"+strings.Repeat("X", 193), "AS-"+strings.Repeat("X", 194))
	set, verb := model.SetOf(setNumbers[n], rest), oneOf(g.dice, "", "", "add to ", "add to ", "remove from ")
	lines := []string{verb + g.spelled(setNumberTexts[n]) + ":" + rarely(g.dice, rest, strings.ToLower(rest), rest+" ")}
	for range oneOf(g.dice, 0, 1, 1, 1, 2) {
		lines = append(lines, "seen "+rarely(g.dice, fmt.Sprint(g.IntN(3)), "", "01", "+1", " 1", "1 ", "1_0", "18446744073709551615", "18446744073709551616"))
	}
	lines = append(lines, g.oldMembers())
	for range oneOf(g.dice, 0, 0, 0, 1, 1, 2) {
		page, line := g.oldPage(set)
		writes, lines = append(writes, page), append(lines, line)
	}
	value, field := strings.Join(lines, "\n"), model.FieldFor(set.Name)
	if verb != "" {
		field = oneOf(g.dice, model.Slots[0], model.Slots[g.IntN(4)], model.Slots[255], model.FieldFor(value))
	}
	values := map[string]string{rarely(g.dice, field, model.Slots[1], model.FieldFor(set.Name), model.FieldFor(lines[0])): rarely(g.dice, value, "")}
	if g.percent(25) {
		values[oneOf(g.dice, "as-set-aliases", "as-set-aliases", "a", "-set")] = oneOf(g.dice, "", "AS-A", "AS-A")
	}
	return append(writes, oldWrite{set.AS, values})
}

// oldPage returns a page, in its place or moved aside, and the line that lists it. Many have one text, so that sets contend for them.
func (g *tangle) oldPage(set model.Set) (oldWrite, string) {
	n, texts := g.IntN(len(pageNumbers)), oneOf(g.dice, []string{"AS5", "", ""}, []string{g.oldMembers(), g.oldMembers(), g.oldMembers()})
	hash := fmt.Sprintf("%.16x", sha256.Sum256([]byte(strings.Join(texts, "\n"))))
	page, aside := oldWrite{pageNumbers[n], map[string]string{model.Page[0]: oneOf(g.dice, set.Name, set.Name, strings.ToLower(set.Name), "")}}, g.percent(25)
	for i, field := range model.Page[1:] {
		if aside {
			field = model.FieldFor(set.Name + " " + hash + " " + field)
		}
		page.values[field] = texts[i]
	}
	words := []string{rarely(g.dice, "page", " page", "Page"), g.spelled(pageNumberTexts[n]), rarely(g.dice, hash, strings.ToUpper(hash), hash[:30], hash+" ", hash+" AS2")}
	return page, strings.Join(words, rarely(g.dice, " ", "  ", "\u2003", ","))
}
