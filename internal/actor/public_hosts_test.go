package actor

import "testing"

func TestALimitThatNamesAHostAllowsItWithALastDot(t *testing.T) {
	c := Ceiling{AllowEgress: []string{"a.example.com:443", "b.example.com", "c.example.com."}}
	for entry, want := range map[string]bool{"a.example.com.:443": true, "b.example.com.": true, "a.example.com.": false, "c.example.com": false} {
		if err := c.CheckNewActor(Limits{AllowEgress: []string{entry}}, "template", "t"); (err == nil) != want {
			t.Errorf("%s got %v", entry, err)
		}
	}
}
