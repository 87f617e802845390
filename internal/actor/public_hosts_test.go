package actor

import "testing"

func TestALimitThatNamesAHostAllowsItWithALastDot(t *testing.T) {
	c := Ceiling{AllowEgress: []string{"a.example:443", "b.example", "c.example."}}
	for entry, want := range map[string]bool{"a.example.:443": true, "b.example.": true, "a.example.": false, "c.example": false} {
		if err := c.CheckNewActor(Limits{AllowEgress: []string{entry}}, "template", "t"); (err == nil) != want {
			t.Errorf("%s got %v", entry, err)
		}
	}
}
