package protocol

import (
	"mime"
	"regexp"
	"strings"
)

// ambiguous matches what a form's file name may hold either as itself or as an escape. Node and browsers write a quote or a
// line end in the way of URLs, and leave a percent sign as it is. Go and Python double a backslash, and Node does not.
var ambiguous = regexp.MustCompile(`%22|%0A|%0D|\\\\`)

// FileOf returns the path for a part of an upload: given, if that is not empty, or else the one in the part's Content-Disposition.
// It refuses a name that can be read in two ways. multipart.Part.FileName would drop the folders, and some backslashes.
func FileOf(disposition, given string) (path string, isFile bool, err error) {
	rest, usual := strings.CutPrefix(disposition, `form-data; name="file"; filename="`)
	path, closed := strings.CutSuffix(rest, `"`)
	if !usual || !closed || strings.Contains(path, `"`) {
		_, params, err := mime.ParseMediaType(disposition)
		if err != nil || params["name"] != "file" {
			return "", false, err
		}
		path = params["filename"]
	}
	if given != "" {
		return given, true, nil
	}
	if ambiguous.MatchString(disposition) {
		return "", false, Errorf(InvalidArgument, "the form has the name %.200q, in which a quote, a line end or a backslash "+
			"cannot be told from the text of its escape: write that file alone, or with useOctetStream", path)
	}
	return path, true, nil
}
