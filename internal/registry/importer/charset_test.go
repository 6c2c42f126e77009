package importer

import (
	"fmt"
	"strings"
	"testing"

	"golang.org/x/text/encoding/htmlindex"
)

func encoded(t *testing.T, charset, text string) string {
	set, err := htmlindex.Get(charset)
	if err == nil {
		text, err = set.NewEncoder().String(text)
	}
	if err != nil {
		t.Fatal(err)
	}
	return text
}

func TestNoCharacterSetIsGarbledInSilence(t *testing.T) {
	for charset, text := range map[string]string{
		"windows-1251": "Сеть Пример", "latin1": "São Paulo", "iso-8859-2": "Łódź", "gbk": "北京网络", "shift_jis": "ポート", "iso-2022-jp": "日本",
	} {
		dump := "% " + encoded(t, charset, text) + "\n" + alpha + "descr: " + encoded(t, charset, text) + "\n"
		for _, start := range []string{"", "\ufeff"} {
			if _, err := loadWith(t, Options{}, start+dump); err == nil || !strings.Contains(err.Error(), "a:4: ") || !strings.Contains(err.Error(), "--charset") {
				t.Errorf("%s with no flag: got %v", charset, err)
			}
		}
		items, report := contentsWith(t, Options{Charset: charset}, dump)
		expect(t, items, map[string]string{"holding 10.0.0.0/16": fmt.Sprintf(`descr=%q, org="ALPHA"`, text)})
		if !strings.Contains(report.String(), "1 lines, such as a:4: \"descr: "+text) {
			t.Errorf("%s: the report does not show the text:\n%s", charset, report)
		}
	}
}

func TestAFileThatMixesCharacterSetsNeedsBothNamed(t *testing.T) {
	const mixed = alpha + "descr: São\ndescr: S\xe3o\n"
	items, _ := contentsWith(t, Options{Charset: "UTF-8,windows-1252"}, mixed)
	expect(t, items, map[string]string{"holding 10.0.0.0/16": `descr="São\nSão", org="ALPHA"`})
	for _, c := range []struct{ charset, dump, want string }{
		{"utf-8", mixed, `a:4: "descr: S\xe3o" is not UTF-8`},
		{"windows-1252", mixed, `a:3: this line has characters in UTF-8, and as windows-1252 it reads "descr: SÃ£o"`},
		{"utf-8,windows-1252", alpha + "descr: São S\xe3o\n", "--accept-loss doubtful-text"},
		{"gbk", alpha + "descr: \xff\n", "--accept-loss bad-characters"},
		{"", "2|example|1|1|||+0000\nexample|KE|asn|1|1||allocated|S\xe3o\n", "a:2: "},
		{"klingon", mixed, "not a character set"},
		{"utf-16le", mixed, "byte-order mark"},
		{"gbk,latin1", mixed, "nothing tells"},
	} {
		if _, err := loadWith(t, Options{Charset: c.charset}, c.dump); err == nil || !strings.Contains(err.Error(), c.want) {
			t.Errorf("--charset %s: got %v, want %q", c.charset, err, c.want)
		}
	}
}

func TestASetOfSevenBitsIsDecodedBesideUTF8(t *testing.T) {
	items, _ := contentsWith(t, Options{Charset: "utf-8,iso-2022-jp"}, alpha+"descr: Réseau\ndescr: "+encoded(t, "iso-2022-jp", "例示")+"\n")
	expect(t, items, map[string]string{"holding 10.0.0.0/16": `descr="Réseau\n例示", org="ALPHA"`})
}
