package e2bplan

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"unicode/utf8"
)

// A node expands a template's variables before the build has a process of its own, so each step here is bounded.
// The libraries that expand words are not: a few nested ${A//?/$A} would take all of a node's memory.

// These are judgements. mostPatternWork is for a whole build, in bytes of a value times bytes of the pattern that is tried on it.
const (
	mostPatternWork = 1 << 24
	deepestNesting  = 16
)

var (
	errNoRoom = errors.New("the text is too long")

	plainVariable  = regexp.MustCompile(`^\$([A-Za-z_]\w*|[0-9])`)
	bracedVariable = regexp.MustCompile(`^\$\{(#?)([A-Za-z_]\w*|[0-9]+)(\}|:?[-+=?]|##?|%%?|/[/#%]?|\^\^|,,|:)`)
	globPart       = regexp.MustCompile(`(?s)\\.|\[[!^]?\]?(\[:\w+:\]|\\.|[^\]])*\]|.`)

	// escape keeps quoted text from having a meaning in a pattern or in its replacement, and replacementPart finds what has one there.
	escape          = strings.NewReplacer(`\`, `\\`, `*`, `\*`, `?`, `\?`, `[`, `\[`, `]`, `\]`, `&`, `\&`).Replace
	replacementPart = regexp.MustCompile(`\\[\\*?[\]&]|&`)
)

// expansion puts variables into text as bash does between double quotes. It runs no command, so it leaves $(...), backquotes
// and $$ as they are. A backslash is special only before a dollar sign, so a value can be given as it is.
type expansion struct {
	values map[string]string
	// partial is set if values lacks the variables of the image.
	partial bool
	// room is how many more bytes may be taken from variables.
	room        int
	patternWork *int
}

func (e *expansion) expand(text string) (string, error) {
	out, _, err := e.word(text, "", 0, false)
	return out, err
}

// word expands text up to the first of the bytes in stops. rest begins with that byte.
// A word that is part of an edit may have single quotes too, and what it quotes comes out escaped.
func (e *expansion) word(text, stops string, depth int, ofEdit bool) (_, rest string, err error) {
	var out strings.Builder
	quoted := false
	for text != "" && (quoted || !strings.Contains(stops, text[:1])) {
		piece, next := text[:1], text[1:]
		literal := quoted
		switch {
		case strings.HasPrefix(text, `$$`):
			piece, next = text[:2], text[2:]
		case piece == `\` && next != "" && isEscaped(next[0], depth, ofEdit, quoted):
			piece, next = next[:1], next[1:]
			literal = true
		case piece == "'" && ofEdit && !quoted:
			piece, next, _ = strings.Cut(next, "'")
			literal = true
		case piece == `"` && depth > 0:
			piece, quoted = "", !quoted
		case strings.HasPrefix(text, "${"):
			piece, next, err = e.braces(text, depth+1)
		case piece == "$" && plainVariable.MatchString(text):
			name := plainVariable.FindString(text)[1:]
			piece, next = e.values[name], next[len(name):]
			e.room -= len(piece)
		}
		if err == nil && e.room < 0 {
			err = errNoRoom
		}
		if err != nil {
			return "", "", err
		}
		if literal && ofEdit {
			piece = escape(piece)
		}
		out.WriteString(piece)
		text = next
	}
	if text == "" && stops != "" {
		return "", "", errors.New(`a "${" has no "}": write \$ for a dollar sign`)
	}
	return out.String(), text, nil
}

// isEscaped reports whether a backslash before the byte next stands for that byte.
func isEscaped(next byte, depth int, ofEdit, quoted bool) bool {
	return next == '$' || depth > 0 && (next == '"' || next == '}') || ofEdit && (next == '\\' || !quoted)
}

// braces expands the ${...} that text begins with.
func (e *expansion) braces(text string, depth int) (_, rest string, err error) {
	match := bracedVariable.FindStringSubmatch(text)
	if match == nil || match[1] == "#" && match[3] != "}" || depth > deepestNesting {
		return "", "", fmt.Errorf(`%.30q is no variable that can be expanded: write \$ for a dollar sign`, text)
	}
	name, operator := match[2], match[3]
	value, isSet := e.values[name]
	e.room -= len(value)
	rest = text[len(match[0]):]
	switch {
	case match[1] == "#":
		return strconv.Itoa(utf8.RuneCountInString(value)), rest, nil
	case operator == "}":
		return value, rest, nil
	}
	stops := "}"
	if operator[0] == '/' {
		stops = "/}"
	}
	if operator == "//" && strings.HasPrefix(rest, "/") {
		rest = `\` + rest // The pattern cannot be empty, so this slash does not end it.
	}
	if operator[0] == ':' && value == "" {
		isSet = false
	}
	kind := cmp.Or(strings.TrimPrefix(operator, ":"), ":")
	inner := e
	if isSet && strings.Contains("-=?", kind) || !isSet && kind == "+" {
		inner = &expansion{values: map[string]string{}, partial: true, room: e.room, patternWork: e.patternWork} // The word is not used.
	}
	var word, replacement string
	word, rest, err = inner.word(rest, stops, depth, strings.Contains("#%/", operator[:1]))
	if err == nil && rest[0] == '/' {
		replacement, rest, err = e.word(rest[1:], "}", depth, true)
	}
	if err != nil {
		return "", "", err
	}
	switch {
	case inner != e:
	case kind == "-" || kind == "+":
		value = word
	case kind == "=":
		value, e.values[name] = word, word
	case kind == "?" && !e.partial:
		err = fmt.Errorf("%.100s: %.200s", name, cmp.Or(word, "it is empty or not set"))
	case kind == "?":
	case (kind == "^^" || kind == ",,") && word != "":
		err = fmt.Errorf("%.100s: a change of case cannot have a pattern", name)
	case kind == "^^":
		value = strings.ToUpper(value)
	case kind == ",,":
		value = strings.ToLower(value)
	case kind == ":":
		value, err = substring(value, word)
	case isSet:
		value, err = e.edit(value, operator, word, replacement)
	}
	return value, rest[1:], err
}

// substring is ${NAME:OFFSET} or ${NAME:OFFSET:LENGTH}. A negative number counts from the end.
func substring(value, numbers string) (string, error) {
	letters := []rune(value)
	offset, length, hasLength := strings.Cut(numbers, ":")
	from, badOffset := strconv.ParseInt(cmp.Or(strings.Trim(offset, " ()"), "0"), 10, 32)
	count, badLength := strconv.ParseInt(cmp.Or(strings.Trim(length, " ()"), "0"), 10, 32)
	if badOffset != nil || badLength != nil {
		return "", fmt.Errorf("%.30q is no OFFSET or OFFSET:LENGTH", numbers)
	}
	end := int64(len(letters))
	if from < 0 {
		from += end
	}
	if count < 0 {
		end += count
	} else if hasLength {
		end = min(end, from+count)
	}
	if from < 0 || from > end {
		return "", nil
	}
	return string(letters[from:end]), nil
}

// edit removes or replaces the part of value that a pattern matches.
func (e *expansion) edit(value, operator, pattern, replacement string) (string, error) {
	*e.patternWork += (len(value) + 64) * (len(pattern) + 1)
	if *e.patternWork > mostPatternWork {
		return "", errors.New("the build's patterns are too long, or are tried on too much text: edit the values in a command")
	}
	glob := globPart.ReplaceAllStringFunc(pattern, func(part string) string {
		switch {
		case part == "*" && operator == "#":
			return ".*?"
		case part == "*":
			return ".*"
		case part == "?":
			return "."
		case len(part) > 2 && part[0] == '[':
			return strings.Replace(part, "[!", "[^", 1)
		case len(part) > 1 && part[0] == '\\':
			return regexp.QuoteMeta(part[1:])
		}
		return regexp.QuoteMeta(part)
	})
	forms := map[string]string{"#": "^(%s)", "##": "^(%s)", "/#": "^(%s)", "%": "^.*(%s)$", "%%": "(%s)$", "/%": "(%s)$"}
	matcher, err := regexp.Compile("(?s)" + fmt.Sprintf(cmp.Or(forms[operator], "(%s)"), glob))
	if err != nil {
		return "", fmt.Errorf("%.30q is no pattern", pattern)
	}
	most := 1
	if pattern == "" && forms[operator] == "" {
		most = 0
	} else if operator == "//" {
		most = -1
	}
	var out strings.Builder
	done := 0
	for _, match := range matcher.FindAllStringSubmatchIndex(value, most) {
		matched := value[match[2]:match[3]]
		e.room -= len(replacement) + strings.Count(replacement, "&")*len(matched)
		if e.room < 0 {
			return "", errNoRoom
		}
		out.WriteString(value[done:match[2]])
		out.WriteString(replacementPart.ReplaceAllStringFunc(replacement, func(part string) string { return cmp.Or(part[1:], matched) }))
		done = match[3]
	}
	return out.String() + value[done:], nil
}
