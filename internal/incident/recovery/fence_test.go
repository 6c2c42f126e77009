package recovery

import (
	"encoding/json"
	"testing"

	"meridian.example/cadastre/trust"
)

func FuzzParseAnswers(f *testing.F) {
	answer := trust.Answer{Cosigner: "witness0"}
	file, _ := json.Marshal(answersForm{1, []string{string(answer.Marshal())}})
	if list, err := parseAnswers(file); err != nil || len(list) != 1 || list[0] != answer {
		f.Fatalf("got %v, %v", list, err)
	}
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		list, _ := parseAnswers(file)
		for _, a := range list {
			if again, err := trust.ParseAnswer(a.Marshal()); err != nil || again != a {
				t.Fatalf("%+v does not survive saving: %v", a, err)
			}
		}
	})
}
