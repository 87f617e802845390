package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"os/user"
	"regexp"
	"strings"
	"syscall"
	"unicode"
	"unicode/utf8"
)

// awsSection is one section of a file of the AWS tools. A value of several lines has line breaks in it.
type awsSection struct {
	name   string
	values map[string]string
}

// awsFilePath returns the file that a variable names, or else the one of that name in ~/.aws.
func awsFilePath(variable, name string) string {
	path := cmp.Or(os.ExpandEnv(os.Getenv(variable)), "~/.aws/"+name)
	first, rest, _ := strings.Cut(path, "/")
	account, inHome := strings.CutPrefix(first, "~")
	if !inHome {
		return path
	}
	if home := os.Getenv("HOME"); account == "" && home != "" {
		return home + "/" + rest
	}
	// systemd sets no HOME for a unit that has no User.
	owner, err := user.Current()
	if account != "" {
		owner, err = user.Lookup(account)
	}
	if err != nil {
		return path
	}
	return owner.HomeDir + "/" + rest
}

// readAWSFile takes a file that is missing, or is another user's, for an empty one, as the AWS tools do.
func readAWSFile(path string) ([]awsSection, error) {
	data, err := os.ReadFile(path)
	for _, absent := range []error{fs.ErrNotExist, fs.ErrPermission, syscall.ENOTDIR, syscall.EISDIR} {
		if errors.Is(err, absent) {
			return nil, nil
		}
	}
	if err != nil {
		return nil, err
	}
	if !utf8.Valid(data) || strings.ContainsRune(string(data), 0) {
		return nil, fmt.Errorf("%s is not UTF-8: save it in that encoding", path)
	}
	sections, err := parseAWSFile(strings.TrimPrefix(string(data), "\ufeff"))
	if err != nil {
		return nil, fmt.Errorf("%s, %w", path, err)
	}
	return sections, nil
}

var (
	lineEnd    = regexp.MustCompile(`\r\n?|\n`)
	awsHeader  = regexp.MustCompile(`^\[(.+)\]`)
	awsSetting = regexp.MustCompile(`^([^=:]+)[=:](.*)`)
)

// parseAWSFile follows the grammar of Python's configparser, as the AWS command line does. Go's libraries for INI files read
// some forms differently, and pass over others. Its errors quote nothing, because the file may hold keys.
func parseAWSFile(text string) ([]awsSection, error) {
	var sections []awsSection
	byName := map[string]map[string]string{}
	var values map[string]string // values are those of the current section.
	var key string               // key is that of the last setting, which a line that is indented further continues.
	var keyIndent int
	for i, whole := range lineEnd.Split(text, -1) {
		line := strings.TrimSpace(whole)
		indent := strings.IndexFunc(whole, func(r rune) bool { return !unicode.IsSpace(r) })
		header, setting := awsHeader.FindStringSubmatch(line), awsSetting.FindStringSubmatch(line)
		problem := ""
		switch {
		case line == "" || line[0] == '#' || line[0] == ';':
		case key != "" && indent > keyIndent:
			values[key] += "\n" + line
			if strings.HasPrefix(values[key], "\n") && !strings.Contains(line, "=") {
				problem = "a nested setting must be NAME = VALUE"
			}
		case header != nil && byName[header[1]] != nil:
			problem = "a section has this name already"
		case header != nil:
			key, values = "", map[string]string{}
			byName[header[1]] = values
			sections = append(sections, awsSection{header[1], values})
		case setting == nil || values == nil:
			problem = "write [SECTION], and below it NAME = VALUE"
		default:
			key, keyIndent = strings.ToLower(strings.TrimSpace(setting[1])), indent
			if _, again := values[key]; again {
				problem = "the section has this setting already"
			}
			values[key] = strings.TrimSpace(setting[2])
		}
		if problem != "" {
			return nil, fmt.Errorf("line %d: %s", i+1, problem)
		}
	}
	for i, section := range sections {
		sections[i].values = map[string]string{}
		maps.Copy(sections[i].values, byName["DEFAULT"])
		maps.Copy(sections[i].values, section.values)
	}
	return sections, nil
}

// is reports whether the section is the one of that kind and name, such as [profile team] or [services "our own"].
func (s awsSection) is(kind, name string) bool {
	words := strings.Fields(s.name)
	if len(words) == 1 {
		return kind == "profile" && name == "default" && s.name == name
	}
	return len(words) > 1 && strings.HasPrefix(s.name, kind) && strings.Trim(strings.Join(words[1:], " "), `"'`) == name
}
