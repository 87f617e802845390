package dockerfile

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/torpor-dev/torpor/internal/builder"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// folderOf makes a context of names and contents.
func folderOf(t *testing.T, files ...string) string {
	dir := t.TempDir()
	for pair := range slices.Chunk(files, 2) {
		name := filepath.Join(dir, pair[0])
		check(t, os.MkdirAll(filepath.Dir(name), 0o755))
		check(t, os.WriteFile(name, []byte(pair[1]), 0o644))
	}
	return dir
}

func planOf(t *testing.T, dir string, o Options) (Plan, error) {
	o.Context, o.File = dir, filepath.Join(dir, "Dockerfile")
	o.Open = func(_ context.Context, name string) (*builder.Stage, error) {
		return &builder.Stage{Label: name, Config: builder.Config{Env: []string{"PATH=/bin"}, Cmd: []string{"sh"}}}, nil
	}
	return Read(t.Context(), o)
}

// describe gives all that a stage's steps are cached by, a line for each.
func describe(s *builder.Stage) (lines []string) {
	if s.Parent == nil {
		return []string{s.Label}
	}
	lines = describe(s.Parent)
	for _, st := range s.Steps {
		op, _ := json.Marshal(st.Op)
		line := string(op)
		if st.Files != nil {
			line += " " + st.Files.Digest
		}
		if st.From != nil {
			line += fmt.Sprint(" ", st.Sources, " of ", describe(st.From)[0])
		}
		lines = append(lines, line)
	}
	return lines
}

func stepsOf(t *testing.T, dir string) []string {
	t.Helper()
	plan, err := planOf(t, dir, Options{})
	check(t, err)
	return describe(plan.Stage)
}

const several = `ARG TAG=1 KEPT=global
FROM tools:$TAG AS tools
FROM never AS unused
RUN --mount=type=ssh true
FROM app:${TAG}
ARG KEPT
ARG V=default W=$V-w
ENV A=$W PATH=/opt:$PATH V=env
WORKDIR /srv
USER app
WORKDIR $A
SHELL ["bash", "-ec"]
RUN echo $V \
  more
RUN ["exec", "$V"]
RUN <<EOF
#!/bin/python
EOF
RUN cat <<EOF >f
text
EOF
COPY --from=tools --chown=$V:7 --chmod=4750 /bin/$V .
EXPOSE 3000 53/udp
ENTRYPOINT ["serve"]
`

func TestInstructionsBecomeSteps(t *testing.T) {
	t.Parallel()
	plan, err := planOf(t, folderOf(t, "Dockerfile", several), Options{Args: map[string]string{"TAG": "2", "V": "given", "TYPO": ""}})
	check(t, err)
	const env = `"Env":["KEPT=global","W=given-w","A=given-w","PATH=/opt:/bin","V=env"],"Dir":"/srv/given-w"}}`
	want := []string{
		`app:2`,
		`{"Folders":["/srv"]}`,
		`{"User":"app","Folders":["/srv/given-w"]}`,
		`{"User":"app","Run":{"Args":["bash","-ec","echo $V   more"],` + env,
		`{"User":"app","Run":{"Args":["exec","$V"],` + env,
		`{"User":"app","Run":{"Script":"#!/bin/python\n",` + env,
		`{"User":"app","Run":{"Args":["bash","-ec","cat \u003c\u003cEOF \u003ef\ntext\nEOF"],` + env,
		`{"User":"env:7","Copy":{"Dest":"/srv/given-w/","Mode":"4750"}} [/bin/env] of tools:2`,
	}
	if got := describe(plan.Stage); !slices.Equal(got, want) {
		t.Errorf("the steps are\n%s\nwant\n%s", strings.Join(got, "\n"), strings.Join(want, "\n"))
	}
	got := fmt.Sprint(plan.Command, plan.Ports, plan.Stage.Config.Env, plan.Notes)
	if want := "[serve] [3000] [A=given-w PATH=/opt:/bin V=env] [No stage of the build has an ARG TYPO]"; got != want {
		t.Errorf("the template has %s, want %s", got, want)
	}
}

func TestWhatCannotBeBuiltIsRefusedByNameAndLine(t *testing.T) {
	t.Parallel()
	for line, want := range map[string]string{
		"RUN --mount=type=cache true":                  "needs a target",
		"RUN --mount=source=missing,target=/m true":    `"missing" is not among the files`,
		"RUN --mount=type=secret,id=key,required true": "--secret id=key",
		"RUN --mount=type=ssh,required true":           "cannot reach an ssh agent",
		"RUN --security=insecure true":                 "RUN --security is not supported",
		"ONBUILD RUN true":                             "ONBUILD is not supported",
		"ADD https://example.invalid/a.git /a":         "ADD of a git repository",
		"COPY --parents a/missing /":                   `"a/missing" is not among the files`,
		"COPY --chmod=u+q a /":                         `"u+q" is no mode`,
		"COPY missing /":                               `"missing" is not among the files`,
		"COPY secret /":                                ".dockerignore leaves it out",
		"COPY to-secret /":                             ".dockerignore leaves it out",
		"COPY outside /":                               "leads out of the folder",
		"COPY --from=0 a /":                            "needs its own files",
		"COPY --from=7 a /":                            "there is no stage 7",
		"FROM --platform=linux/arm64 other":            "--platform=linux/arm64 is not supported",
		"FROM $UNSET":                                  "names no image",
		"EXPOSE http":                                  "not a port",
		"RUNN true":                                    "unknown instruction: RUNN",
	} {
		dir := folderOf(t, "Dockerfile", "FROM image\n"+line, "a", "", "secret", "", ".dockerignore", "secret")
		check(t, os.Symlink("secret", filepath.Join(dir, "to-secret")))
		check(t, os.Symlink(t.TempDir(), filepath.Join(dir, "outside")))
		_, err := planOf(t, dir, Options{})
		if got := fmt.Sprint(err); !strings.Contains(got, want) || !strings.Contains(got, "Dockerfile:2: ") {
			t.Errorf("%s: got %s, want line 2 and %s", line, got, want)
		}
	}
	for text, want := range map[string]string{
		"":                               "no instructions",
		"ARG A":                          "has no FROM",
		"# syntax=other/lang\nFROM a":    `"other/lang" is not supported`,
		strings.Repeat("#\n", maxText+1): "larger than 1 MiB",
	} {
		if _, err := planOf(t, folderOf(t, "Dockerfile", text), Options{}); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("%.40q: got %v, want %s", text, err, want)
		}
	}
}

func TestFilesAsEditorsSaveThemGiveTheSameSteps(t *testing.T) {
	t.Parallel()
	const text = "# syntax=docker/dockerfile:1\n" + several + "COPY <<EOF /note\n$V\nEOF\nCOPY src /src\n"
	const ignore = "logs\nsrc/junk\n"
	withCRLF := func(s string) string { return strings.ReplaceAll(s, "\n", "\r\n") }
	stepsAs := func(save func(string) string) []string {
		return stepsOf(t, folderOf(t, "Dockerfile", save(text), ".dockerignore", save(ignore), "src/a", "a", "src/junk", save("junk\n")))
	}
	want := stepsAs(strings.Clone)
	for name, save := range map[string]func(string) string{
		"a BOM": func(s string) string { return "\ufeff" + s },
		"CRLF":  withCRLF,
		"CR":    func(s string) string { return strings.ReplaceAll(s, "\n", "\r") },
		"UTF-16": func(s string) string {
			s, _ = unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(withCRLF(s))
			return s
		},
	} {
		if got := stepsAs(save); !slices.Equal(got, want) {
			t.Errorf("with %s the steps are\n%s\nwant\n%s", name, strings.Join(got, "\n"), strings.Join(want, "\n"))
		}
	}
}

func TestACopyIsCachedByWhatItCopies(t *testing.T) {
	t.Parallel()
	for _, c := range []struct {
		what    string
		change  func(dir string) error
		matters bool
	}{
		{"a time", func(dir string) error { return os.Chtimes(dir+"/a", time.Now(), time.Unix(1, 0)) }, false},
		{"an ignored file", func(dir string) error { return os.WriteFile(dir+"/logs/old", []byte("2"), 0) }, false},
		{"an exception", func(dir string) error { return os.WriteFile(dir+"/logs/kept", []byte("2"), 0) }, true},
		{"contents", func(dir string) error { return os.WriteFile(dir+"/a", []byte("2"), 0) }, true},
		{"a mode", func(dir string) error { return os.Chmod(dir+"/a", 0o755) }, true},
		{"a name", func(dir string) error { return os.Rename(dir+"/a", dir+"/b") }, true},
	} {
		dir := folderOf(t, "Dockerfile", "FROM a\nCOPY . /", ".dockerignore", "logs\n!logs/kept", "a", "1", "logs/old", "1", "logs/kept", "1")
		before := stepsOf(t, dir)
		check(t, c.change(dir))
		if changed := !slices.Equal(stepsOf(t, dir), before); changed != c.matters {
			t.Errorf("after a change of %s, the step has changed: %t", c.what, changed)
		}
	}
}

func TestTheLaterOfTwoNamesakesWins(t *testing.T) {
	t.Parallel()
	for text, want := range map[string]string{
		"FROM scratch\nENV V=env\nARG V\nENV GOT=$V":                     "GOT=given",
		"FROM scratch\nENV W=env\nARG W=default\nENV GOT=$W":             "GOT=default",
		"FROM scratch\nENV W=env\nARG W\nENV GOT=$W":                     "GOT=env",
		"FROM scratch\nENV V=env\nARG V":                                 "V=env",
		"FROM scratch AS app\nFROM app AS app\nENV GOT=second\nFROM app": "GOT=second",
	} {
		plan, err := planOf(t, folderOf(t, "Dockerfile", text), Options{Args: map[string]string{"V": "given"}})
		check(t, err)
		if env := plan.Stage.Config.Env; !slices.Contains(env, want) {
			t.Errorf("%q gives %q, want %s", text, env, want)
		}
	}
}

func TestAnEntryPointOfOneEmptyWordIsNone(t *testing.T) {
	t.Parallel()
	plan, err := planOf(t, folderOf(t, "Dockerfile", "FROM scratch\nENTRYPOINT [\"\"]\nCMD [\"serve\"]"), Options{})
	check(t, err)
	if !slices.Equal(plan.Command, []string{"serve"}) {
		t.Errorf("the command is %q", plan.Command)
	}
}
