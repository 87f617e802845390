package templates

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/client"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestADockerfileBecomesATemplate(t *testing.T) {
	t.Parallel()
	p := newProject(t, "Dockerfile", `FROM IMAGE AS tools
ARG WORD=default
RUN mkdir /out && echo $WORD >/out/word && ln /out/word /out/same && ln -s word /out/link && chown 5:6 /out/word && chmod 4755 /out/word

FROM scratch AS data
COPY src/a.txt /only

FROM IMAGE
RUN echo app:x:1234:1234::/home/app:/bin/sh >>/etc/passwd && echo extra:x:77:app >>/etc/group
COPY --from=tools /out /opt/out
COPY --from=data only /opt/
COPY --chown=app:extra --chmod=750 src/*.txt /owned/deep/
RUN echo odd:x:1200:77::/:/bin/sh >>/etc/passwd
COPY --chown=1200 src/a.txt /by/number
COPY --chown=odd src/a.txt /by/name
COPY src/a.txt /renamed
COPY bin /bin
ADD packed.tgz /unpacked
ADD src/b.txt /added/
ENV GREETING="hello there"
COPY <<EOF /note
$GREETING
EOF
USER app
WORKDIR /home/app/work
COPY src .
SHELL ["/bin/bash", "-c"]
RUN echo "$(id -u) $(id -G) $HOME ${BASH_VERSION:+bash} ${WORD-unset}" >who; echo seen >/dev/stdout; sleep 1000 &
RUN <<EOF
#!/usr/bin/python3
import glob
open('left', 'w').write(str(sum('sleep' in open(f).read() for f in glob.glob('/proc/*/comm'))))
EOF
`, "src/a.txt", "a\n", "src/b.txt", "b\n", "src/secret.key", "", "src/sub/c", "", ".dockerignore", "**/*.key", "bin/tool", "")
	p.succeeds("tar", "czf", "packed.tgz", "--owner=9", "--group=9", "src/sub")
	contains(t, p.build("--build-arg", "WORD=given", "--memory", "300MiB", "--env", "MORE=1"), "\nseen\n", "Built template")

	b := p.newBox()
	for script, want := range map[string]string{
		`echo $(id -u) $PWD $GREETING $FROM_IMAGE $MORE ${WORD-unset}`: "1234 /home/app/work hello there yes 1 unset",
		`cat who left`:                     "1234 1234 77 /home/app bash unset\n0",
		`echo $(ls) $(stat -c %u . a.txt)`: "a.txt b.txt left sub who 1234 0",
		`cd /opt/out; echo $(cat link) $(stat -c %u:%g:%a:%h word)`:   "given 5:6:4755:2",
		`echo $(stat -c %u:%g /owned) $(stat -c %u:%g:%a /owned/*/*)`: "1234:77 1234:77:750 1234:77:750",
		`echo $(cat /opt/only /renamed /added/b.txt /note)`:           "a a b hello there",
		`echo $(readlink /bin) $(ls /usr/bin/tool)`:                   "usr/bin /usr/bin/tool",
		`echo $(stat -c %u:%g /by /by/number /by/name)`:               "1200:1200 1200:1200 1200:77",
		`stat -c %u /unpacked/src/sub/c`:                              "9",
	} {
		rig.Equal(t, script, b.sh(script), want)
	}
	made, err := b.API.Template(t.Context(), p.name)
	rig.Check(t, err)
	rig.Equal(t, "its limits and kind", fmt.Sprint(made.Memory>>20, made.AllowEgress, made.Snapshot, made.IgnoreSync), "300 [] false false")
}

func TestOnlyTheStepsFromAChangeOnRunAgain(t *testing.T) {
	t.Parallel()
	const head = "FROM IMAGE\nRUN cat /proc/sys/kernel/random/uuid >/first\nCOPY input /\nRUN cat /proc/sys/kernel/random/uuid >/second\n"
	p := newProject(t, "Dockerfile", head+"RUN echo 1 >/last", "input", "1")
	state := func(flags ...string) []string {
		p.build(flags...)
		return strings.Fields(p.newBox().sh("cat /first /second /last"))
	}
	compare := func(what string, old, fresh []string, want string) {
		rig.Equal(t, "the files that are the same after "+what, fmt.Sprint(old[0] == fresh[0], old[1] == fresh[1], old[2] == fresh[2]), want)
	}
	first := state()
	p.write("Dockerfile", head+"RUN echo 2 >/last")
	second := state()
	compare("a change of the last line", first, second, "true true false")
	p.write("input", "2")
	third := state()
	compare("a change of a copied file", second, third, "true false true")
	fourth := state("--no-cache")
	compare("--no-cache", third, fourth, "false false true")
	compare("no change", fourth, state(), "true true true")
}

func TestAFailedStepSaysWhichAndWhyAndChangesNothing(t *testing.T) {
	t.Parallel()
	const head = "FROM IMAGE\nRUN echo good >/version\n"
	p := newProject(t, "Dockerfile", head, "a", "", "b", "")
	p.build()
	for line, want := range map[string][]string{
		`RUN echo bad >/version; printf 'no \033[2Jway'; exit 7`: {"Dockerfile:3: RUN echo bad", "exit status 7", `no \x1b[2Jway` + "\n"},
		`RUN ["nothing"]`:                {"Dockerfile:3:", `"nothing"`, "not found"},
		"COPY --chown=ghost a /":         {"Dockerfile:3:", `no user "ghost"`},
		"COPY a b /file":                 {"Dockerfile:3:", "must be a folder"},
		"COPY --from=scratch /none /":    {"Dockerfile:3:", `"/none" is not among`},
		"USER ghost":                     {`no user "ghost"`},
		"EXPOSE 80\nCMD echo why; false": {"ended before it listened on port 80", "why"},
	} {
		p.write("Dockerfile", head+line)
		contains(t, p.buildFails(), want...)
	}
	p.write("Dockerfile", head+"RUN echo never\nONBUILD RUN true")
	if out := p.buildFails(); strings.Contains(out, "==>") || !strings.Contains(out, "ONBUILD is not supported") {
		t.Errorf("an unsupported instruction was not refused before the first step:\n%s", out)
	}
	rig.Equal(t, "the version", p.newBox().sh("cat /version"), "good")
}

// heldServer answers once release is closed. Steps reach it with --build-egress.
func heldServer(t *testing.T) (address string, release chan struct{}) {
	release = make(chan struct{})
	s := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select {
		case <-release:
			fmt.Fprint(w, "fetched")
		case <-r.Context().Done():
		}
	}))
	t.Cleanup(s.Close)
	return strings.Replace(s.Listener.Addr().String(), "127.0.0.1", "localhost", 1), release
}

// fetch returns a command that prints the answer of a heldServer. A guest finds its node's localhost at its gateway.
func fetch(address string) string {
	address = strings.Replace(address, "localhost", "169.254.7.1", 1)
	return fmt.Sprintf(`python3 -c "import urllib.request as r; print(r.urlopen('http://%s').read().decode())"`, address)
}

// startBuild returns once a step has printed the line "begun". finish waits for the build, and returns the rest of what it prints.
func (p *project) startBuild(flags ...string) (interrupt func(), finish func() (string, error)) {
	cmd := p.command(rig.Program, p.buildArgs(flags...)...)
	pipe, err := cmd.StderrPipe()
	rig.Check(p.t, err)
	rig.Check(p.t, cmd.Start())
	lines := bufio.NewReader(pipe)
	for seen := ""; !strings.HasSuffix(seen, "\nbegun\n"); {
		line, err := lines.ReadString('\n')
		seen += line
		if err != nil {
			p.t.Fatalf("the step never began:\n%s", seen)
		}
	}
	return func() { rig.Check(p.t, cmd.Process.Signal(os.Interrupt)) }, func() (string, error) {
		rest, _ := io.ReadAll(lines)
		return string(rest), cmd.Wait()
	}
}

func TestOutputStreamsAndOnlyStepsHaveTheBuildsNetwork(t *testing.T) {
	t.Parallel()
	address, release := heldServer(t)
	p := newProject(t, "Dockerfile", "FROM IMAGE\nRUN echo begun; "+fetch(address)+" >/got")
	contains(t, p.buildFails(), "URLError")
	_, finish := p.startBuild("--build-egress", address)
	close(release)
	if out, err := finish(); err != nil {
		t.Fatal(err, out)
	}
	rig.Equal(t, "what the step and the actor got", p.newBox().sh("cat /got; "+fetch(address)+" 2>/dev/null || echo no"), "fetched\nno")
}

func TestTheDockerfilesServerRunsOnThePortThatItExposes(t *testing.T) {
	t.Parallel()
	const server = "FROM IMAGE\nWORKDIR /srv\nCOPY page .\nCMD python3 -m http.server 3000\n"
	p := newProject(t, "Dockerfile", server, "page", "served")
	contains(t, p.build(), "CMD and ENTRYPOINT are not run")
	p.write("Dockerfile", server+"EXPOSE 3000")
	p.build("--warm")
	b := p.newBox()
	answer, err := b.API.Do(t.Context(), http.MethodGet, client.ActorPath(b.Actor, "page"), rig.Header("Torpor-Wait: 4m"), nil)
	rig.Check(t, err)
	rig.Equal(t, "the page", string(answer.Body), "served")
}

func TestABuildCanBeginWithATemplateThatHasNoAgent(t *testing.T) {
	t.Parallel()
	parent := rig.NewName("parent")
	p := newProject(t, "Dockerfile", "FROM "+parent+"\nRUN echo $MARK $FROM_IMAGE $(cat /version) >/seen", "version", "")
	create := func(version string) {
		p.write("version", version)
		p.torpor("template", "create", parent, "--replace", "--image", image, "--copy", "version:/version", "--env", "MARK=m", "--disk", "1GiB",
			"--warm", "--", "python3", "-m", "http.server", "8080")
	}
	create("1")
	contains(t, p.torpor("template", "show", parent), image, "sha256:", "Created")
	contains(t, p.buildFails("--disk", "512MiB"), "a disk can only grow")
	p.build()
	rig.Equal(t, "what the step saw", p.newBox().sh("cat /seen"), "m yes 1")
	create("2")
	p.build("--disk", "2GiB")
	rig.Equal(t, "what it saw of the parent's next version", p.newBox().sh("cat /seen"), "m yes 2")
}

func TestATenantCannotUseTheBuildCache(t *testing.T) {
	t.Parallel()
	p := newProject(t, "Dockerfile", "FROM IMAGE\nRUN echo private >/key")
	p.build()
	admin := shared.Client(0)
	cache, err := admin.BuildCache(t.Context())
	rig.Check(t, err)
	tenant := client.New(admin.URL, strings.TrimSpace(p.output("token", "create", "--prefix", "t")))
	for _, step := range cache.Steps {
		code := client.Code(tenant.CreateActor(t.Context(), "t-thief", step.Name))
		if code != client.Forbidden && code != client.NotFound { // Another test may have deleted it since.
			t.Errorf("an actor of the cached step %q got %q", step.Step, code)
		}
	}
	rig.Check(t, tenant.CreateActor(t.Context(), "t-own", p.name))
	_, err = tenant.Snapshot(t.Context(), "t-own", "torpor-build-planted")
	rig.Equal(t, "a snapshot into the cache", client.Code(err), client.Forbidden)
	_, err = tenant.BuildCache(t.Context())
	rig.Equal(t, "a list of the cache", client.Code(err), client.Forbidden)
}

func TestAWholeRootCanBeCopiedToScratch(t *testing.T) {
	t.Parallel()
	p := newProject(t, "Dockerfile", `FROM IMAGE
RUN python3 -c "import os; open('/marked', 'w'); os.setxattr('/marked', 'user.mark', b'kept')"
FROM scratch
COPY --from=0 / /
`)
	p.build()
	const script = `python3 -c "import os; print(os.getxattr('/marked', 'user.mark').decode())"; stat -c %a /tmp; echo ${FROM_IMAGE-unset}`
	rig.Equal(t, "an attribute, a mode and a variable", p.newBox().sh(script), "kept\n1777\nunset")
}

func TestBuildsThatRaceShareTheirSteps(t *testing.T) {
	t.Parallel()
	address, release := heldServer(t)
	dockerfile := "FROM IMAGE\nRUN echo begun; " + fetch(address) + "; cat /proc/sys/kernel/random/uuid >/drawn\nRUN cp /drawn /copy"
	one, other := newProject(t, "Dockerfile", dockerfile), newProject(t, "Dockerfile", dockerfile)
	_, finishOne := one.startBuild("--build-egress", address)
	_, finishOther := other.startBuild("--build-egress", address)
	close(release)
	for _, finish := range []func() (string, error){finishOne, finishOther} {
		if out, err := finish(); err != nil {
			t.Fatal(err, out)
		}
	}
	const script = "[ $(cat /drawn) = $(cat /copy) ]; cat /copy"
	rig.Equal(t, "the other build's file", other.newBox().sh(script), one.newBox().sh(script))
}
