package actor

import (
	"strings"
	"testing"
)

func TestAFeatureOfALaterFormatIsRefusedWithItsReason(t *testing.T) {
	if err := RequireFormat(PreviousFormat, "a thing"); err != nil {
		t.Error(err)
	}
	err := RequireFormat(WrittenFormat()+1, "a thing")
	if CodeOf(err) != Conflict || !strings.Contains(err.Error(), "a thing needs format") {
		t.Errorf("got %v", err)
	}
}
