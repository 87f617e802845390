package idle

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strings"
	"sync"
)

type object = map[string]any

var promptPattern = regexp.MustCompile(`RUN:([a-z]+)`)

// scriptedModel speaks Anthropic's Messages API and OpenAI's Responses API. For the prompt RUN:WORD it asks for a command
// that adds the word to a file, and prints the file. It ends the turn once it has that output.
type scriptedModel struct {
	// asked has each word that has come in a prompt, and outputs has what its command has printed.
	asked, outputs sync.Map
}

func (m *scriptedModel) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	body, _ := io.ReadAll(r.Body)
	var request struct {
		Stream bool
		Tools  []json.RawMessage
	}
	if json.Unmarshal(body, &request) != nil || !request.Stream {
		http.NotFound(w, r)
		return
	}
	var command string
	// A call with no tools is an aside, such as for a title.
	if prompts := promptPattern.FindAllSubmatch(body, -1); len(prompts) > 0 && len(request.Tools) > 0 {
		word := string(prompts[len(prompts)-1][1])
		m.asked.Store(word, true)
		if output := regexp.MustCompile(`words=[a-z,]*\b` + word + `,`).Find(body); output != nil {
			m.outputs.Store(word, string(output))
		} else {
			command = fmt.Sprintf("printf %s, >>words; printf words=; cat words", word)
		}
	}
	events := responseEvents(command)
	if strings.HasSuffix(r.URL.Path, "/messages") {
		events = messageEvents(command)
	}
	w.Header().Set("Content-Type", "text/event-stream")
	for _, event := range events {
		fmt.Fprintf(w, "event: %s\ndata: %s\n\n", event["type"], asJSON(event))
	}
}

func asJSON(o object) string {
	data, _ := json.Marshal(o) // It has only strings, numbers and more objects.
	return string(data)
}

// messageEvents returns an answer in the Messages API. It asks for the command, if there is one.
func messageEvents(command string) []object {
	block, delta := object{"type": "text", "text": ""}, object{"type": "text_delta", "text": "Done."}
	reason := "end_turn"
	if command != "" {
		block = object{"type": "tool_use", "id": "toolu_" + rand.Text(), "name": "Bash", "input": object{}}
		delta = object{"type": "input_json_delta", "partial_json": asJSON(object{"command": command})}
		reason = "tool_use"
	}
	usage := object{"input_tokens": 1, "output_tokens": 1}
	message := object{"id": "msg_" + rand.Text(), "type": "message", "role": "assistant", "content": []object{}, "usage": usage}
	return []object{
		{"type": "message_start", "message": message},
		{"type": "content_block_start", "index": 0, "content_block": block},
		{"type": "content_block_delta", "index": 0, "delta": delta},
		{"type": "content_block_stop", "index": 0},
		{"type": "message_delta", "delta": object{"stop_reason": reason}, "usage": usage},
		{"type": "message_stop"},
	}
}

// responseEvents is messageEvents for the Responses API.
func responseEvents(command string) []object {
	id := rand.Text()
	item := object{"type": "message", "role": "assistant", "id": id, "content": []object{{"type": "output_text", "text": "Done."}}}
	if command != "" {
		item = object{"type": "function_call", "call_id": id, "name": "exec_command", "arguments": asJSON(object{"cmd": command})}
	}
	return []object{
		{"type": "response.created", "response": object{"id": id}},
		{"type": "response.output_item.done", "item": item},
		{"type": "response.completed", "response": object{"id": id}},
	}
}
