package protocol

import "testing"

func TestAFormsNameIsTakenOnlyIfItHasOneReading(t *testing.T) {
	of := func(name string) string { return `form-data; name="file"; filename="` + name + `"` }
	for name, want := range map[string]string{"a/b c": "a/b c", "%20%0a": "%20%0a", `a\;b`: `a\;b`, `ends\`: `ends\`, `a\"b`: `a"b`} {
		if got, isFile, err := FileOf(of(name), ""); got != want || !isFile || err != nil {
			t.Errorf("%s gave %q, %v and %v", name, got, isFile, err)
		}
	}
	for _, name := range []string{"a%22b", "a%0Ab", "a%0Db", `a\\b`} {
		if got, _, err := FileOf(of(name), ""); err == nil {
			t.Errorf("%s was taken for %q", name, got)
		}
		if got, _, err := FileOf(of(name), "given"); got != "given" || err != nil {
			t.Errorf("%s, with a path of its own, gave %q and %v", name, got, err)
		}
	}
}
