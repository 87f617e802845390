package store

import (
	"os"
	"path/filepath"
	"testing"
)

func TestAnEndpointIsChosenAsByTheAWSTools(t *testing.T) {
	config := filepath.Join(t.TempDir(), "config")
	err := os.WriteFile(config, []byte(`[default]
endpoint_url = http://default
[profile team]
endpoint_url = http://profile
services = ours
[services ours]
s3 =
  endpoint_url = http://service
sqs =
  endpoint_url = http://queues
`), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	// Each setting outranks all those before it.
	settings := []struct{ name, value, want string }{
		{"AWS_CONFIG_FILE", config + ".missing", amazonEndpoint},
		{"AWS_CONFIG_FILE", config, "http://default"},
		{"AWS_PROFILE", "team", "http://service"},
		{"AWS_ENDPOINT_URL", "http://any", "http://any"},
		{"AWS_ENDPOINT_URL_S3", "http://s3", "http://s3"},
		{"AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "true", amazonEndpoint},
	}
	for _, s := range settings {
		t.Setenv(s.name, "")
	}
	for _, s := range settings {
		t.Setenv(s.name, s.value)
		if got, err := chooseEndpoint(""); got != s.want {
			t.Errorf("with %s=%s the endpoint is %q: %v", s.name, s.value, got, err)
		}
		if got, err := chooseEndpoint("http://given"); got != "http://given" {
			t.Errorf("%s outranks the URL: %v", s.name, err)
		}
	}
}

func TestAConfigurationThatTheAWSToolsAcceptHidesNoEndpoint(t *testing.T) {
	config := filepath.Join(t.TempDir(), "config")
	if err := os.WriteFile(config, []byte("[profile other]\ncredential_process = tool\n  --flag\n"), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("HOME", os.DevNull)
	t.Setenv("AWS_ENDPOINT_URL_S3", "http://s3")
	t.Setenv("AWS_IGNORE_CONFIGURED_ENDPOINT_URLS", "")
	for _, file := range []string{"", config} {
		t.Setenv("AWS_CONFIG_FILE", file)
		if got, err := chooseEndpoint(""); got != "http://s3" {
			t.Errorf("with the file %q the endpoint is %q: %v", file, got, err)
		}
	}
}
