package store

import (
	"os"
	"os/user"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"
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
	forgetAWS(t)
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
	forgetAWS(t)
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

// forgetAWS hides the machine's own settings, and returns an empty home folder.
func forgetAWS(t *testing.T) (home string) {
	for _, setting := range os.Environ() {
		if name, _, _ := strings.Cut(setting, "="); strings.HasPrefix(name, "AWS_") {
			unset(t, name)
		}
	}
	home = t.TempDir()
	t.Setenv("HOME", home)
	return home
}

func unset(t *testing.T, name string) {
	t.Setenv(name, "")
	if err := os.Unsetenv(name); err != nil {
		t.Fatal(err)
	}
}

func writeAWSFile(t *testing.T, home, name, text string) {
	if err := os.MkdirAll(home+"/.aws", 0o700); err != nil {
		t.Fatal(err)
	}
	if err := os.WriteFile(home+"/.aws/"+name, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

// In each of these, botocore 1.43 finds http://ours or fails. journal/bugs/PBL-2.md says how they were compared.
func TestNoMistakeLeadsToAmazon(t *testing.T) {
	const ours, line = "http://ours", "endpoint_url = http://ours\n"
	const services = "[default]\nservices = s\n[services s]\n"
	for _, c := range []struct{ config, keys, env, want string }{
		{config: "[default]\r" + line, want: ours},
		{config: "\ufeff[default]\r\n" + line, want: ours},
		{config: "[default] # ours\n  ENDPOINT_URL: http://ours\n", want: ours},
		{config: "[default]\nendpoint_url = \"http://ours\" # ours\n", want: ours},
		{config: "[default]\nendpoint_url\u00a0=\u00a0http://ours\n", want: ours},
		{config: "[DEFAULT]\n" + line + "[default]\n", want: ours},
		{config: "[default]\nnote = a\\\n" + line, want: ours},
		{config: "[default]\ns3 =\n  addressing_style = path\n" + line, want: ours},
		{config: "[profile default]\n[default]\n" + line, want: ours},
		{config: "[profile  \"our team\"]\n" + line, env: "AWS_PROFILE=our team", want: ours},
		{config: "[profile team]\n" + line, env: "AWS_DEFAULT_PROFILE=team", want: ours},
		{keys: "[team]\n" + line, env: "AWS_PROFILE=team", want: ours},
		{keys: "[default]\n" + line, config: "[default]\nendpoint_url = http://other\n", want: ours},
		{keys: "[default]\n" + line, env: "AWS_CONFIG_FILE=~/.aws/credentials AWS_SHARED_CREDENTIALS_FILE=/none", want: ours},
		{keys: "[default]\n" + line, env: "AWS_SHARED_CREDENTIALS_FILE=$HOME/.aws/credentials", want: ours},
		{config: services + "S3 =\n\n\t# ours\n\t" + line, want: ours},
		{config: "[default]\nignore_configured_endpoint_urls = true\n" + line, env: "AWS_IGNORE_CONFIGURED_ENDPOINT_URLS=", want: ours},
		{config: "[profile team]\n" + line, env: "AWS_PROFILE=taem", want: `"taem" is in neither`},
		{config: "[team]\n" + line, env: "AWS_PROFILE=team", want: `"team" is in neither`},
		{config: "[profile team]\n" + line, env: "AWS_PROFILE=", want: "AWS_PROFILE is empty"},
		{config: "[profile a]\n[profile b]\n" + line, env: "AWS_PROFILE=a AWS_DEFAULT_PROFILE=b", want: "a second profile"},
		{config: "[default]\n" + line + "[profile default]\n", want: "has both"},
		{config: "[default]\nservices = missing\n", want: "[services missing]"},
		{config: services + "s3 =\n" + line, want: "must be indented"},
		{config: services + "s3 =\n  endpoint_url: http://ours\n", want: "line 5"},
		{config: "[default]\ns3 = " + line, want: "must be indented"},
		{config: "[default]\nregion = here\n  " + line, want: "indented below region"},
		{config: line, want: "line 1"},
		{config: "[default\n" + line, want: "line 1"},
		{config: "[default]\nendpoint_url\n", want: "line 2"},
		{config: "[default]\n" + line + "[default]\n", want: "line 3"},
		{config: "[default]\n" + line + "endpoint_url =\n", want: "line 3"},
		{keys: "\xff\xfe[\x00", want: "not UTF-8"},
	} {
		home := forgetAWS(t)
		writeAWSFile(t, home, "config", c.config)
		writeAWSFile(t, home, "credentials", c.keys)
		for _, setting := range strings.Split(c.env, "AWS_")[1:] {
			name, value, _ := strings.Cut(strings.TrimSpace(setting), "=")
			t.Setenv("AWS_"+name, value)
		}
		got, err := chooseEndpoint("")
		if c.want == ours && got != ours || c.want != ours && (err == nil || !strings.Contains(err.Error(), c.want)) {
			t.Errorf("%#v gave %q, %v", c, got, err)
		}
	}
}

// systemd sets no HOME for the node.
func TestTheAWSFilesAreFoundWithNoHOME(t *testing.T) {
	home := forgetAWS(t)
	unset(t, "HOME")
	me, err := user.Current()
	if err != nil {
		t.Fatal(err)
	}
	setup := findAWSSetup()
	if setup.configFile != me.HomeDir+"/.aws/config" || setup.keysFile != me.HomeDir+"/.aws/credentials" {
		t.Errorf("the files of a user whose home is %s are %+v", me.HomeDir, setup)
	}
	writeAWSFile(t, home, "credentials", "[team]\naws_access_key_id = ours\naws_secret_access_key = secret\n")
	setup = awsSetup{configFile: home + "/.aws/config", keysFile: home + "/.aws/credentials", profile: "team"}
	if keys, err := credentials.NewChainCredentials(setup.keySources()).GetWithContext(nil); keys.AccessKeyID != "ours" {
		t.Errorf("the key is %q: %v", keys.AccessKeyID, err)
	}
}
