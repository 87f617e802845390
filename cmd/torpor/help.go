package main

import (
	"cmp"
	"slices"
	"strings"

	"github.com/spf13/cobra"
)

const introduction = `Torpor runs stateful, sandboxed actors that sleep when idle and wake intact.

Commands that call a cluster read TORPOR_URL and TORPOR_TOKEN, and take --json.`

// sections are the headings of `torpor --help`, in order. The last takes every command that no other names.
var sections = []struct {
	title string
	nouns []string
}{
	{"Use a cluster:", []string{"actor", "template", "status", "tenant", "token", "secret", "webhook", "mcp", "env"}},
	{"Run a cluster:", []string{"up", "cluster", "node", "router", "registry", "store", "backup", "build", "ready", "upgrade", "doctor"}},
	{"Run several clusters as one:", []string{"cells", "front"}},
	{"Test and measure:", []string{"verify", "bench", "sim"}},
	{"Other:", nil},
}

func addSections(root *cobra.Command) {
	for _, s := range sections {
		root.AddGroup(&cobra.Group{ID: s.title, Title: s.title})
		for _, noun := range root.Commands() {
			if noun.GroupID == "" && (s.nouns == nil || slices.Contains(s.nouns, noun.Name())) {
				noun.GroupID = s.title
			}
		}
	}
	other := sections[len(sections)-1].title
	root.SetHelpCommandGroupID(other)
	root.SetCompletionCommandGroupID(other)
}

// examples has the arguments of each example in the help, for the commands that set no Example of their own.
var examples = map[string][]string{
	"up":               {"--dir /var/lib/torpor", "--dir /var/lib/torpor --nodes 3 --workers 16"},
	"status":           {"", "--json"},
	"ready":            {"--nodes 3 --wait 2m"},
	"doctor":           {"--role node --workers 16"},
	"actor create":     {"work", "user --template notebook --count 100000"},
	"actor list":       {"--prefix team-a-"},
	"actor show":       {"work --json"},
	"actor call":       {"ada /notes", "ada /notes --data @note.json --durable --id note-17", "work / --port 3000"},
	"actor shell":      {"work", "work --user root"},
	"actor pause":      {"work", "work --drop"},
	"actor prefetch":   {"work"},
	"actor resume":     {"work --node node-2"},
	"actor reboot":     {"work", "work --rescue", "work --template app --keep /home/user"},
	"actor limit":      {"work --memory 4GiB", "work --allow-egress pypi.org:443 --allow-egress files.pythonhosted.org:443"},
	"build list":       {""},
	"build actors":     {"old", "96bb70d78b86"},
	"build retire":     {"96bb70d78b86", "96bb70d78b86 --reboot"},
	"build unretire":   {"96bb70d78b86"},
	"actor fork":       {"work try-a try-b"},
	"actor snapshot":   {"work installed"},
	"actor timeline":   {"work"},
	"actor timers":     {"ada", "ada --cancel poll"},
	"actor logs":       {"ada --follow"},
	"actor delete":     {"work"},
	"template create":  {"online --base --allow-egress pypi.org:443", "files --image python:3-slim -- python3 -m http.server 8080"},
	"template cache":   {""},
	"template list":    {""},
	"template show":    {"base"},
	"template delete":  {"notebook"},
	"token create":     {"--prefix team-a- --ttl 720h --note 'team A'"},
	"token list":       {""},
	"token revoke":     {"$id"},
	"node":             {"--dir /var/lib/torpor/node --join a,b,c --secret-file /etc/torpor/secret"},
	"node drain":       {"node-2"},
	"node undrain":     {"node-2"},
	"registry":         {"--name a --dir /var/lib/torpor/registry --members a=10.0.0.1,b=10.0.0.2,c=10.0.0.3"},
	"registry rebuild": {"--join 10.0.0.1 --secret-file /etc/torpor/secret --join-file ~/cluster/join"},
	"store":            {"--dir /var/lib/torpor/store --join a,b,c --secret-file /etc/torpor/secret"},
	"store check":      {"--dir /var/lib/torpor"},
	"store retire":     {"store-4 --dir /var/lib/torpor"},
	"secret change":    {"--dir /var/lib/torpor", "--join a,b,c --secret-file /etc/torpor/secret --new-secret-file /etc/torpor/secret.new"},
	"secret set":       {"anthropic"},
	"secret list":      {"", "--owner prefix:team-a-"},
	"secret delete":    {"anthropic"},
	"secret token":     {"--secret-file /etc/torpor/secret"},
}

func addExample(cmd *cobra.Command) {
	var lines []string
	for _, rest := range examples[strings.TrimPrefix(cmd.CommandPath(), "torpor ")] {
		lines = append(lines, "  "+strings.TrimSpace(cmd.CommandPath()+" "+rest))
	}
	cmd.Example = cmp.Or(cmd.Example, strings.Join(lines, "\n"))
}
