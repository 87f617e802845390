package main

import (
	"errors"
	"os"
)

func takeOwner(*os.File, os.FileInfo) error { return errors.ErrUnsupported }

// syncFolder does nothing, because Windows cannot sync a folder.
func syncFolder(string) error { return nil }
