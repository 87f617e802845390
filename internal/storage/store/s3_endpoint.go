package store

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"strings"

	"github.com/minio/minio-go/v7/pkg/credentials"
)

const amazonEndpoint = "https://s3.amazonaws.com"

var errNotNested = errors.New(`"s3 =" must end its line, and its settings must be indented below it`)

// awsSetup says where the AWS tools would look for their settings.
type awsSetup struct {
	configFile, keysFile string
	profile              string // profile is empty unless a variable names one.
}

func findAWSSetup() awsSetup {
	return awsSetup{
		configFile: awsFilePath("AWS_CONFIG_FILE", "config"),
		keysFile:   awsFilePath("AWS_SHARED_CREDENTIALS_FILE", "credentials"),
		profile:    cmp.Or(os.Getenv("AWS_PROFILE"), os.Getenv("AWS_DEFAULT_PROFILE")),
	}
}

// keySources returns the places that may have a bucket's keys, in their order. Left to itself, minio-go finds its files only by HOME.
func (a awsSetup) keySources() []credentials.Provider {
	return []credentials.Provider{
		&credentials.EnvAWS{},
		&credentials.FileAWSCredentials{Profile: a.profile},
		&credentials.FileAWSCredentials{Profile: a.profile, Filename: a.keysFile},
		&credentials.FileAWSCredentials{Profile: a.profile, Filename: a.configFile},
	}
}

// chooseEndpoint returns the URL of a bucket's service. Unless that is given, it looks where the AWS tools do, and in their order.
// It fails where they would, so that no mistake sends to Amazon what was meant for another service.
func chooseEndpoint(given string) (string, error) {
	if given != "" {
		return given, nil
	}
	endpoint, err := findAWSSetup().endpoint()
	if err != nil {
		return "", fmt.Errorf("find the endpoint in the configuration of the AWS tools: %w; mend that, or add ?endpoint=URL", err)
	}
	return endpoint, nil
}

func (a awsSetup) endpoint() (string, error) {
	config, err := readAWSFile(a.configFile)
	if err != nil {
		return "", err
	}
	profile, err := a.readProfile(config)
	if err != nil {
		return "", err
	}
	ignore, isSet := os.LookupEnv("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS")
	if !isSet {
		ignore = profile["ignore_configured_endpoint_urls"]
	}
	if strings.EqualFold(ignore, "true") {
		return amazonEndpoint, a.checkUnambiguous(config, profile)
	}
	if endpoint := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL")); endpoint != "" {
		return endpoint, nil
	}
	ofService, err := a.serviceEndpoint(config, profile)
	if err != nil {
		return "", err
	}
	if endpoint := cmp.Or(ofService, profile["endpoint_url"]); endpoint != "" {
		return bare(endpoint), nil
	}
	return amazonEndpoint, a.checkUnambiguous(config, profile)
}

// readProfile returns the profile's settings. Those in the file of keys outrank those in config.
func (a awsSetup) readProfile(config []awsSection) (map[string]string, error) {
	keys, err := readAWSFile(a.keysFile)
	if err != nil {
		return nil, err
	}
	name := cmp.Or(a.profile, "default")
	found := sectionsOf(config, "profile", name)
	found = found[max(0, len(found)-1):]
	for _, section := range keys {
		if section.name == name {
			found = append(found, section)
		}
	}
	if len(found) == 0 && a.profile != "" {
		return nil, fmt.Errorf("the profile %q is in neither %s nor %s", a.profile, a.configFile, a.keysFile)
	}
	profile := map[string]string{}
	for _, section := range found {
		maps.Copy(profile, section.values)
	}
	return profile, nil
}

// serviceEndpoint returns the endpoint of S3 in the profile's section of services, if it has one.
func (a awsSetup) serviceEndpoint(config []awsSection, profile map[string]string) (string, error) {
	name, isSet := profile["services"]
	if !isSet {
		return "", nil
	}
	found := sectionsOf(config, "services", bare(name))
	if len(found) == 0 || len(found[len(found)-1].values) == 0 {
		return "", fmt.Errorf("%s has no settings under [services %s], which the profile names", a.configFile, name)
	}
	nested, isSet := found[len(found)-1].values["s3"]
	if isSet && !strings.HasPrefix(nested, "\n") {
		return "", errNotNested
	}
	endpoint := ""
	for line := range strings.Lines(nested) {
		if key, value, _ := strings.Cut(line, "="); strings.TrimSpace(key) == "endpoint_url" {
			endpoint = strings.TrimSpace(value)
		}
	}
	return endpoint, nil
}

// checkUnambiguous refuses what the AWS tools read in different ways. It is asked before Amazon is chosen.
func (a awsSetup) checkUnambiguous(config []awsSection, profile map[string]string) error {
	if nested, isSet := profile["s3"]; isSet && !strings.HasPrefix(nested, "\n") {
		return errNotNested
	}
	for key, value := range profile {
		if strings.Index(value, "\n") > 0 && strings.Contains(value, "\nendpoint_url") {
			return fmt.Errorf("endpoint_url is indented below %s, which makes it a part of that value", key)
		}
	}
	for _, variable := range []string{"AWS_PROFILE", "AWS_DEFAULT_PROFILE"} {
		if name, isSet := os.LookupEnv(variable); isSet && (name == "" || name != a.profile) {
			return fmt.Errorf("%s is empty, or names a second profile", variable)
		}
	}
	if found := sectionsOf(config, "profile", cmp.Or(a.profile, "default")); len(found) > 1 {
		return fmt.Errorf("%s has both [%s] and [%s]", a.configFile, found[0].name, found[1].name)
	}
	return nil
}

func sectionsOf(config []awsSection, kind, name string) (found []awsSection) {
	for _, section := range config {
		if section.is(kind, name) {
			found = append(found, section)
		}
	}
	return found
}

var trailingComment = regexp.MustCompile(`[ \t]+[#;].*`)

// bare returns a value with no comment after it and no quotes, which some of the AWS tools allow.
func bare(value string) string {
	return strings.Trim(trailingComment.ReplaceAllString(value, ""), `"'`)
}
