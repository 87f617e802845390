package api

import (
	"bytes"
	jsonv1 "encoding/json"
	"encoding/json/jsontext"
	"encoding/json/v2"
	"errors"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/torpor-dev/torpor/internal/actor"
	"github.com/torpor-dev/torpor/internal/gateway/httpx"
)

// A call must not report success for something that it was asked for and has ignored. So each call lists its inputs,
// checkInputs refuses all others before the handler runs, and every JSON body goes through decodeStrictly.

// An input is the name of a query parameter that a call takes, or else aBody.
type input string

// aBody is the input of a call whose handler reads the body.
const aBody input = ""

// checkInputs refuses a request that has a query parameter or a body which its call does not take.
func checkInputs(r *http.Request, inputs []input) error {
	if err := checkQuery(r, inputs); err != nil {
		return err
	}
	if r.ContentLength == 0 || slices.Contains(inputs, aBody) {
		return nil
	}
	const shape = "no body"
	text, err := readJSON(r, shape)
	if err != nil || len(bytes.TrimSpace(text)) == 0 {
		return err
	}
	// Many clients send {} or null with each call. Those ask for nothing.
	return decodeStrictly(text, new(struct{}), shape)
}

func checkQuery(r *http.Request, inputs []input) error {
	query, err := url.ParseQuery(r.URL.RawQuery)
	if err != nil {
		return actor.Errorf(actor.BadRequest, "the query cannot be read: %.200v", err)
	}
	for name, values := range query {
		switch {
		case input(name) == aBody || !slices.Contains(inputs, input(name)):
			return actor.Errorf(actor.BadRequest, "this call has no parameter %.80q: it takes %s", name, describeParameters(inputs))
		case len(values) > 1:
			return actor.Errorf(actor.BadRequest, "the parameter %s is there %d times: give it once", name, len(values))
		}
	}
	for pair := range strings.SplitSeq(r.URL.RawQuery, "&") {
		if pair != "" && !strings.Contains(pair, "=") { // A switch such as ?rescue would be taken for off.
			return actor.Errorf(actor.BadRequest, "the parameter %s has no value: write %[1]s=VALUE", pair)
		}
	}
	return nil
}

func describeParameters(inputs []input) string {
	var names []string
	for _, in := range inputs {
		if in != aBody {
			names = append(names, string(in))
		}
	}
	if len(names) == 0 {
		return "none"
	}
	return strings.Join(names, ", ")
}

// decodeJSON reads a request's body into a value. shape shows the client what to send, in any error.
func decodeJSON(r *http.Request, into any, shape string) error {
	text, err := readJSON(r, shape)
	if err != nil {
		return err
	}
	return decodeStrictly(text, into, shape)
}

func readJSON(r *http.Request, shape string) ([]byte, error) {
	text, tooLarge, err := httpx.ReadJSON(r)
	if tooLarge {
		return nil, actor.Errorf(actor.TooLarge, "the body is too large: send %s", shape)
	}
	if err != nil {
		return nil, actor.Errorf(actor.BadRequest, "the body could not be read (%v): send %s", err, shape)
	}
	return text, nil
}

// strictly has the options of decodeStrictly. By itself, package json refuses a name in another case,
// a name that comes twice, text that is not UTF-8, and anything after the value.
var strictly = json.JoinOptions(
	json.RejectUnknownMembers(true),
	jsonv1.FormatDurationAsNano(true),
	json.WithUnmarshalers(json.JoinUnmarshalers(refuseNullList[string](), refuseNullList[actor.EgressHeader]())),
)

// refuseNullList is for a list that may be left out. Its sender may mean null for the empty list, which allows less.
func refuseNullList[T any]() *json.Unmarshalers {
	return json.UnmarshalFromFunc(func(d *jsontext.Decoder, _ **[]T) error {
		if d.PeekKind() == 'n' {
			return errNullList
		}
		return errors.ErrUnsupported // The value is decoded as usual.
	})
}

var errNullList = errors.New("write [] for an empty list, or leave it out")

// byteOrderMark begins the files that some editors save.
const byteOrderMark = "\uFEFF"

// decodeStrictly decodes JSON, and refuses whatever it would otherwise have to drop or guess.
func decodeStrictly(text []byte, into any, shape string) error {
	err := json.Unmarshal(bytes.TrimPrefix(text, []byte(byteOrderMark)), into, strictly)
	if err == nil {
		return nil
	}
	wrong, isJSON := errors.AsType[*json.SemanticError](err)
	if !isJSON {
		return actor.Errorf(actor.BadRequest, "the body is not one JSON value (%.200v): send %s", err, shape)
	}
	field := strings.TrimPrefix(string(wrong.JSONPointer), "/")
	switch {
	case errors.Is(err, json.ErrUnknownName):
		return actor.Errorf(actor.BadRequest, "this call has no field %.80q: send %s", field, shape)
	case errors.Is(err, errNullList):
		return actor.Errorf(actor.BadRequest, "the field %.80q is null: %v", field, errNullList)
	case field == "":
		return actor.Errorf(actor.BadRequest, "the body is no JSON object: send %s", shape)
	}
	return actor.Errorf(actor.BadRequest, "the field %.80q cannot have that value: send %s", field, shape)
}
