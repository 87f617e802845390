package e2bplan

import (
	"os/exec"
	"strings"
	"testing"

	"github.com/torpor-dev/torpor/internal/builder"
)

func planWith(env ...string) *Plan {
	return &Plan{Stage: builder.Scratch(), positions: map[*builder.Step]string{}, env: env}
}

func TestAValueIsExpandedAsBashDoes(t *testing.T) {
	t.Parallel()
	env := []string{"A=one two", "EMPTY=", "FILE=/srv/é/app.tar.gz", "DOLLAR=$A", "V=1.22.3", `ODD=[a]*b\c*&`}
	values := []string{
		"$A", "${A}s", "$As", "/opt:$UNSET", "${UNSET}x", "$DOLLAR", "$", "5$ and $ 6", "a$-", `\$A`, `C:\dir\n`, "'$A'", "$1x", "${12}", "}{",
		"${UNSET:-$A}", "${UNSET:-${EMPTY:-${V}}}!", `${UNSET:-"a}b"}`, `${UNSET:-a\}b}`, "${UNSET:-}", "${UNSET:-http://a:1/b}",
		"${A:-${UNSET:?}}", "${A:-${N:=x}}$N", "${N:=x}$N", "/lib${UNSET:+:$UNSET}", "${#FILE}", "${#UNSET}", "${A^^}", "${A,,}",
		"${FILE#*/}", "${FILE##*/}", "${FILE%.*}", "${FILE%%.*}", "${V%.[0-9]}", "${V#[!.]?}", "${V%x}", "${V#}", `${V%\.3}`, "${UNSET%/}",
		"${V/./-}", "${V//./}", "${V//.}", "${V/#1/v}", "${V/%3/x}", "${V/2*/$A}", `${FILE//\//_}`, "${V//[[:digit:]]/x}", "${V/}",
		"${V:2}", "${V:0:4}", "${V: -1}", "${V:2:-2}", "${V:9}", "${V::1}", "${FILE:5:1}",
		`${V%'.3'}`, `${V/'.'/'-'}`, `${ODD##*"*"}`, `${ODD//'*'/"?"}`, `${ODD#"$ODD"}`, `${ODD#"[a]"}`, `${ODD//\\//}`, `${V//[.\]]/_}`,
		"${FILE////_}", "${FILE///}", `${V//./\&}`, `${V/./"$ODD"}`, "${UNSET/#/x}", `${UNSET:-\"a\"}`, `${UNSET:-'$V'}`, "${V%'}",
		"${A", "${}", "${A B}", "${A:-${B}",
	}
	for _, name := range []string{"A", "EMPTY", "UNSET"} {
		for _, operator := range []string{":-", "-", ":+", "+", ":=", "=", ":?", "?"} {
			values = append(values, "<${"+name+operator+"word}>")
		}
	}
	for _, value := range values {
		bash := exec.Command("bash", "-c", `printf %s "`+strings.ReplaceAll(value, "$-", `\$-`)+`"`)
		bash.Env = append([]string{"LC_ALL=C.UTF-8"}, env...)
		want, refused := bash.Output()
		got, err := planWith(env...).expand(value, 1000)
		if got != string(want) || (err == nil) != (refused == nil) {
			t.Errorf("%s became %q, %v, and in bash %q, %v", value, got, err, want, refused)
		}
	}
}

func TestAValueRunsNoCommand(t *testing.T) {
	t.Parallel()
	const value = "$(id) `id` $$A {\"a\": \"\\\\\"}"
	if got, err := planWith("A=1").expand(value, 1000); got != value {
		t.Errorf("%s became %s, %v", value, got, err)
	}
}

func TestACheckAllowsForTheVariablesOfTheImage(t *testing.T) {
	t.Parallel()
	template := Template{FromImage: "image", Steps: []Step{
		{Type: "ENV", Args: []string{"A", "${APP:?}", "PATH", "/opt:$PATH"}},
		{Type: "COPY", Args: []string{"main.py", "$APP"}, FilesHash: "hash"},
	}}
	p := planWith("APP=/srv")
	if checked, planned := template.Check(), p.addAll(template); checked != nil || planned != nil {
		t.Errorf("the check gave %v, and the plan %v", checked, planned)
	}
	if path := p.values()["PATH"]; !strings.Contains(path, ":/usr/bin") {
		t.Errorf("on an image with no PATH, /opt:$PATH became %s", path)
	}
	if err := planWith().addAll(Template{Steps: template.Steps[1:]}); err == nil {
		t.Error("a destination that is empty was taken")
	}
}

func TestNoValueCanSwampANode(t *testing.T) {
	t.Parallel()
	for _, value := range []string{
		"${A//?/${A//?/$A}}", strings.Repeat("${A%$A}", 1000), strings.Repeat("${B:-", 100_000), strings.Repeat("${A:0:1}", 100_000),
		"${A/*/" + strings.Repeat("&", 10_000) + "}",
	} {
		if _, err := planWith("A="+strings.Repeat("x", 10_000)).expand(value, MostVariableBytes); err == nil {
			t.Errorf("%.30s was expanded", value)
		}
	}
}
