package codingagent

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"time"
)

var twoWordsEach = Times{Model: [Calls]time.Duration{3 * wordGap, 3 * wordGap, 3 * wordGap, 3 * wordGap}}

// rightEvents returns what a client sees of a turn that goes well.
func rightEvents(turn *Turn) (events []Event) {
	for _, c := range turn.calls {
		for _, word := range c.words {
			events = append(events, Event{Kind: Word, Text: word})
		}
		events = append(events, Event{Kind: Message})
		if c.tool != nil {
			events = append(events, Event{Kind: Tool, Text: c.tool.output})
		}
	}
	return append(events, Event{Kind: End})
}

func TestCheckNoticesAnyLostOrRepeatedEvent(t *testing.T) {
	turn := new(Conversation).Next(twoWordsEach)
	events := rightEvents(turn)
	if err := turn.Check(events); err != nil {
		t.Fatal(err)
	}
	failedCall := []Event{events[0], {Kind: Message, Error: "terminated"}}
	if err := turn.Check(append(failedCall, events...)); err != nil {
		t.Errorf("after a call that failed and was made again: %v", err)
	}
	for i, event := range events {
		if turn.Check(slices.Delete(slices.Clone(events), i, i+1)) == nil {
			t.Errorf("the loss of event %d went unnoticed", i)
		}
		if turn.Check(slices.Insert(slices.Clone(events), i, event)) == nil {
			t.Errorf("a repeat of event %d went unnoticed", i)
		}
	}
}

func TestTheModelNoticesARepeatedCallAndAForgottenTurn(t *testing.T) {
	var conversation Conversation
	conversation.Next(twoWordsEach)
	turn := conversation.Next(twoWordsEach)
	model := &Model{Key: "key"}
	model.Expect(turn)
	call := func(texts []string) {
		var messages []object
		for _, text := range texts {
			messages = append(messages, object{"content": []object{{"text": text}}})
		}
		body, _ := json.Marshal(object{"messages": messages})
		request := httptest.NewRequest(http.MethodPost, "/v1/messages", strings.NewReader(string(body)))
		request.Header.Set("X-Api-Key", model.Key)
		model.ServeHTTP(httptest.NewRecorder(), request)
	}

	call(turn.transcript(0))
	call(turn.transcript(0))
	call(turn.transcript(1))
	if err := turn.Check(rightEvents(turn)); err != nil || turn.Repeats() != 1 {
		t.Errorf("got %d repeats and the error %v, want 1 and none", turn.Repeats(), err)
	}
	call([]string{turn.Prompt()})
	if turn.Check(rightEvents(turn)) == nil {
		t.Error("a conversation without its first turn went unnoticed")
	}
}
