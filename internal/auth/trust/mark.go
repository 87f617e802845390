package trust

import (
	"bytes"
	"errors"
)

// CheckUnmarked returns an error if the join secret begins with a byte order mark, as a file from Windows may.
// The mark cannot just be dropped: a cluster that was founded with it has derived all its keys from those bytes.
func (k *Keys) CheckUnmarked() error {
	for _, mark := range []string{"\xef\xbb\xbf", "\xff\xfe", "\xfe\xff"} {
		if bytes.HasPrefix(k.secret, []byte(mark)) {
			return errors.New("the join secret begins with a byte order mark, which counts as a part of it: " +
				"save it as UTF-8 without one, unless the cluster was founded with that mark")
		}
	}
	return nil
}
