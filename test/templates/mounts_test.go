package templates

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/test/knownbug"
	"github.com/torpor-dev/torpor/test/rig"
)

func TestMountsAreSeenByTheirStepAndLeaveNothing(t *testing.T) {
	t.Parallel()
	p := newProject(t, "Dockerfile", `# syntax=docker/dockerfile:1
FROM IMAGE AS tools
RUN mkdir /out && echo tool >/out/tool

FROM IMAGE
WORKDIR /app
RUN echo covered >kept; touch /seen; chmod 666 /seen
RUN --mount=type=cache,target=/app/inner --mount=target=.,rw --mount=from=tools,source=/out,target=/deep/er/out \
    --mount=type=tmpfs,target=/tmp --mount=type=ssh --mount=type=secret,id=absent \
    echo $(ls) $(cat /deep/er/out/tool) >>/seen; touch written /tmp/written
USER 1000
RUN --mount=type=bind,source=list,target=list --mount=type=secret,id=key,uid=1000 --mount=type=secret,id=key,env=KEY <<EOF
echo $(cat list /run/secrets/key) $KEY >>/seen
EOF
`, "list", "first\n", "key", "hidden\n", ".dockerignore", "key")
	state := func() string {
		contains(t, p.build("--secret", "id=key,src=key"), "no --secret absent")
		return p.newBox().sh("cat /seen kept; find /app /tmp /.torpor/agent-mounts /deep /run/secrets 2>/dev/null || true")
	}
	const want = "Dockerfile inner list tool\nfirst hidden hidden\ncovered\n/app\n/app/kept\n/tmp"
	rig.Equal(t, "what the steps saw and left", state(), want)
	p.write("key", "another\n")
	rig.Equal(t, "that after a change of the secret", state(), want)
	p.write("key", "hidden\n", "list", "second\n")
	rig.Equal(t, "that after a change of a bound file", state(), strings.Replace(want, "first", "second", 1))
}

func TestNoRenameTakesAMountIntoTheTemplate(t *testing.T) {
	t.Parallel()
	const run = "FROM IMAGE\nRUN mkdir /stage && echo covered >/stage/key\nRUN --mount=type=secret,id=key,target=/stage/key "
	p := newProject(t, "key", "hidden\n", ".dockerignore", "key")
	for command, want := range map[string]string{
		"--mount=target=/stage/src mv /stage /app":                   "/app/key:covered",
		"mv /stage /app && mkdir /stage && echo new >/stage/key":     "/app/key:covered\n/stage/key:new",
		"--mount=target=/stage/src,rw rm -r /stage":                  "/stage/key:covered",
		"--mount=target=/stage/src,rw rm -r /stage/* && >/stage/key": "/stage/key:covered",
		"sed -i s/h/H/ /stage/key":                                   "/stage/key:covered",
	} {
		p.write("Dockerfile", run+command)
		p.build("--secret", "id=key,src=key")
		rig.Equal(t, "the files after "+command, p.newBox().sh("grep -rs . /app /stage || true"), want)
	}
	p.write("Dockerfile", run+"mv /stage/key /kept")
	contains(t, p.buildFails("--secret", "id=key,src=key"), "has moved the mount /stage/key")
}

func TestAStepCannotWriteToAReadOnlyMount(t *testing.T) {
	t.Parallel()
	p := newProject(t, "Dockerfile", "FROM IMAGE\nRUN --mount=target=/src echo built >/src/output", "list", "first\n")
	contains(t, p.buildFails(), "Read-only file system")

	p.write("Dockerfile", `FROM IMAGE
WORKDIR /src
RUN --mount=target=/src --mount=type=tmpfs,target=/src/inner --mount=type=cache,target=/cache,ro --mount=source=list,target=/one <<EOF
for f in list inner/new /cache/new /one /other; do touch $f && echo $f; done >/seen
cat list /one >>/seen && chown 7:8 /seen && echo done >/dev/stdout
EOF
`)
	p.build()
	rig.Equal(t, "what the step could write and read", p.newBox().sh("cat /seen; ls /src"), "inner/new\n/other\nfirst\nfirst")
}

func TestACacheMountLastsFromStepToStepAndFromBuildToBuild(t *testing.T) {
	t.Parallel()
	p := newProject(t)
	logAfter := func(word string, flags ...string) string {
		run := "\nRUN --mount=type=cache,id=" + p.name + ",target=/var/cache/apt,sharing=locked,uid=7 "
		p.write("Dockerfile", "FROM IMAGE\nUSER 7"+run+"echo "+word+" >>/var/cache/apt/log"+run+"cp /var/cache/apt/log /tmp")
		p.build(flags...)
		return p.newBox().sh("[ ! -e /var/cache/apt/log ]; echo $(cat /tmp/log)")
	}
	rig.Equal(t, "the first build's cache", logAfter("one"), "one")
	rig.Equal(t, "the second build's cache", logAfter("two"), "one two")
	rig.Equal(t, "the cache with --no-cache", logAfter("three", "--no-cache"), "three")
}

func TestAStepCanGoWithoutTheNetwork(t *testing.T) {
	t.Parallel()
	address, release := heldServer(t)
	close(release)
	try := "(" + fetch(address) + " 2>/dev/null || echo no) >>/got"
	p := newProject(t, "Dockerfile", "FROM IMAGE\nRUN "+try+"\nRUN --network=none "+try+"\nRUN "+try)
	p.build("--build-egress", address)
	rig.Equal(t, "what the steps got", p.newBox().sh("cat /got"), "fetched\nno\nfetched")
}

func TestTheFlagsOfCopyAndAdd(t *testing.T) {
	t.Parallel()
	files := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { fmt.Fprint(w, "remote") }))
	defer files.Close()
	add := fmt.Sprintf("ADD --checksum=sha256:%x %s/file.bin /to/url/", sha256.Sum256([]byte("remote")), files.URL)
	p := newProject(t, "Dockerfile", `FROM scratch AS all
COPY . /src
FROM IMAGE
COPY --chmod=+x a/x.json /to/runs
COPY --chmod=u=rwX,go= a/deep /to/private/deep
COPY --parents **/*.json /to/parents/
COPY --from=all --parents /src/./a/deep /to/pivot/
COPY --from=all --exclude=*.json --exclude=deep /src/a /to/rest
`+add, "a/x.json", "", "a/y.md", "", "a/deep/z.json", "")
	p.build()
	rig.Equal(t, "the files", p.newBox().sh("cd /to; echo $(find * -type f -printf '%p:%m\n' | sort) $(stat -c %a private/deep) $(cat url/*)"),
		"parents/a/deep/z.json:644 parents/a/x.json:644 pivot/a/deep/z.json:644 private/deep/z.json:600 rest/y.md:644 runs:755 "+
			"url/file.bin:600 700 remote")
	p.write("Dockerfile", "FROM IMAGE\n"+strings.Replace(add, "sha256:", "sha256:0", 1))
	contains(t, p.buildFails(), "Dockerfile:2:", "has the checksum")
}

func TestAStepWithAReadOnlyMountCanMakeAUserNamespace(t *testing.T) {
	t.Parallel()
	const try = "unshare -Ur id -u >>/said 2>&1 || true\n"
	p := newProject(t, "Dockerfile", "FROM IMAGE\nRUN "+try+"RUN --mount=target=/src "+try)
	p.build()
	without, with, _ := strings.Cut(p.newBox().sh("cat /said"), "\n")
	rig.Equal(t, "what a step with no mount said", without, "0")
	var err error
	if with != "0" {
		err = errors.New(with)
	}
	knownbug.Expect(t, "RWX-2", err)
}
