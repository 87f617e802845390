package store

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"syscall"

	"gopkg.in/ini.v1"
)

const amazonEndpoint = "https://s3.amazonaws.com"

// chooseEndpoint returns the URL of a bucket's service. Unless that is given, it looks where the AWS tools do, and in their order.
func chooseEndpoint(given string) (string, error) {
	if given != "" {
		return given, nil
	}
	config, err := loadAWSConfig()
	if err != nil {
		return "", fmt.Errorf("read the configuration of the AWS tools: %w", err)
	}
	name := cmp.Or(os.Getenv("AWS_PROFILE"), "default")
	if name != "default" || config.HasSection("profile default") {
		name = "profile " + name
	}
	profile := config.Section(name)
	ignore := cmp.Or(os.Getenv("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS"), profile.Key("ignore_configured_endpoint_urls").String())
	if strings.EqualFold(ignore, "true") {
		return amazonEndpoint, nil
	}
	var ofService string
	for _, line := range config.Section("services " + profile.Key("services").String()).Key("s3").NestedValues() {
		if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "endpoint_url" {
			ofService = strings.TrimSpace(value)
		}
	}
	ofProfile := profile.Key("endpoint_url").String()
	return cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), ofService, ofProfile, amazonEndpoint), nil
}

// loadAWSConfig takes a file that is missing, or is another user's, for an empty one. It skips the further lines of a long value.
func loadAWSConfig() (*ini.File, error) {
	path := cmp.Or(os.Getenv("AWS_CONFIG_FILE"), filepath.Join("/", os.Getenv("HOME"), ".aws", "config"))
	config, err := ini.LoadSources(ini.LoadOptions{AllowNestedValues: true, SkipUnrecognizableLines: true}, path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, fs.ErrPermission) {
		return ini.Empty(), nil
	}
	return config, err
}
