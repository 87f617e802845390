package protocol

import (
	"mime"
	"strings"
)

// Node and browsers escape only quotes and line ends in a form, in the way of URLs. Go and Python also double a backslash.
var (
	urlEscapes  = strings.NewReplacer("%22", `"`, "%0A", "\n", "%0D", "\r")
	backslashes = strings.NewReplacer(`\\`, `\`)
)

// FileOf returns the path that the Content-Disposition of an upload's part names. multipart.Part.FileName would drop
// the folders, and some backslashes.
func FileOf(disposition string) (path string, isFile bool, err error) {
	rest, usual := strings.CutPrefix(disposition, `form-data; name="file"; filename="`)
	if path, closed := strings.CutSuffix(rest, `"`); usual && closed && !strings.Contains(path, `"`) {
		return urlEscapes.Replace(backslashes.Replace(path)), true, nil
	}
	_, params, err := mime.ParseMediaType(disposition)
	return urlEscapes.Replace(params["filename"]), params["name"] == "file", err
}
