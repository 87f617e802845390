package templates

import (
	"fmt"
	"os"
	"testing"

	"github.com/torpor-dev/torpor/test/rig"
)

func TestACopyEndsAsItDoesInDocker(t *testing.T) {
	t.Parallel()
	p := newProject(t, "Dockerfile", `FROM IMAGE
RUN echo default >/opt/conf && ln -s ../opt/conf /etc/conf && cp /etc/resolv.conf /resolv.first
COPY . /app
COPY conf /etc/conf
COPY root/etc /etc
RUN cp /etc/resolv.conf /resolv.later && >/etc/hosts
`, "conf", "new", "root/etc/resolv.conf", "nameserver 127.0.0.53\n")
	rig.Check(t, os.Chmod(p.dir, 0o700))
	p.build()
	b := p.newBox()
	for script, want := range map[string]string{
		`stat -c %a /app`: "755",
		`echo $(readlink /etc/conf) $(cat /opt/conf)`:   "../opt/conf new",
		`cat /resolv.* /etc/resolv.conf | uniq | wc -l`: "1",
		`grep -om1 localhost /etc/hosts || true`:        "localhost",
	} {
		rig.Equal(t, script, b.sh(script), want)
	}
}

func TestFoldersAreMadeWhereASymlinkLeads(t *testing.T) {
	t.Parallel()
	p := newProject(t, "Dockerfile", "FROM IMAGE\nRUN ln -s /srv/a /a && ln -s srv/b /b\nCOPY src /a\nWORKDIR /b/c\n", "src/file", "")
	p.build()
	rig.Equal(t, "the files", p.newBox().sh("echo /srv/*/*"), "/srv/a/file /srv/b/c")
}

func TestATarMayHaveTheSandboxsOwnFolders(t *testing.T) {
	t.Parallel()
	p := newProject(t, "Dockerfile", "FROM IMAGE\nADD root.tar /\n", "root/sys/a", "", "root/proc/b", "", "root/system", "kept")
	p.succeeds("tar", "cf", "root.tar", "-C", "root", ".")
	p.build()
	rig.Equal(t, "its other file", p.newBox().sh("cat /system"), "kept")
}

func TestAUserThatNamesAGroupGetsNoOthers(t *testing.T) {
	t.Parallel()
	const accounts = "FROM IMAGE\nRUN echo app:x:1234:1234::/:/bin/sh >>/etc/passwd && echo extra:x:77:app >>/etc/group\nUSER "
	for user, want := range map[string]string{"app": "1234 77", "app:1234": "1234"} {
		p := newProject(t, "Dockerfile", accounts+user)
		p.build()
		heir := newProject(t, "Dockerfile", "FROM "+p.name)
		heir.build()
		rig.Equal(t, "the groups of "+user, p.newBox().sh("id -G"), want)
		rig.Equal(t, "those in a template built from it", heir.newBox().sh("id -G"), want)
	}
}

func TestABuildFailsWithItsStartCommand(t *testing.T) {
	t.Parallel()
	// The ready command succeeds only long after the failure.
	failure := newSDK(t).start(fmt.Sprintf(`{"fromImage": %q, "startCmd": "exit 3", "readyCmd": "sleep 25"}`, image))
	contains(t, failure(), "the start command failed")
}

func TestATemplateKeepsTheStartCommandOfTheOneThatItBeginsWith(t *testing.T) {
	t.Parallel()
	parent, heir := newSDK(t), newSDK(t)
	const start = `"startCmd": "echo $(id -un) $HOME $PWD >>/tmp/starts-$UID; >/tmp/ready", "readyCmd": "rm /tmp/ready"`
	rig.Equal(t, "the first build's failure", parent.start(fmt.Sprintf(`{"fromImage": %q, %s}`, image, start))(), "")
	const steps = `"steps": [{"type": "USER", "args": ["other"]}]`
	rig.Equal(t, "the second build's failure", heir.start(fmt.Sprintf(`{"fromTemplate": %q, %s}`, parent.name, steps))(), "")
	const run = "user /home/user /home/user"
	rig.Equal(t, "who has run it, and where", heir.newBox().sh("cat /tmp/starts-*"), run+"\n"+run)
}

func TestCommandsGetAFolderAndVariablesThatLookLikeDefaults(t *testing.T) {
	t.Parallel()
	const account = "FROM IMAGE\nRUN echo app:x:1234:1234::/tmp:/bin/sh >>/etc/passwd\nUSER app\n"
	for lines, want := range map[string]string{"": "/tmp app app /tmp", "WORKDIR /\nENV USER=ci LOGNAME=ci HOME=/root": "/ ci ci /root"} {
		p := newProject(t, "Dockerfile", account+lines)
		p.build()
		rig.Equal(t, "what a command sees", p.newBox().sh("echo $PWD $USER $LOGNAME $HOME $TORPOR_STATED"), want)
	}
}

func TestARelativeFolderStaysWhereItWasSetWhoeverRunsAStep(t *testing.T) {
	t.Parallel()
	s := newSDK(t)
	const steps = `"steps": [{"type": "WORKDIR", "args": ["proj"]}, {"type": "RUN", "args": [">key; >main"]},
		{"type": "ENV", "args": ["TOOLS", "$HOME/.tools"]}, {"type": "RUN", "args": ["rm -f key; mkdir -p $TOOLS", "root"]},
		{"type": "USER", "args": ["root"]}]`
	rig.Equal(t, "the build's failure", s.start(fmt.Sprintf(`{"fromImage": %q, %s}`, image, steps))(), "")
	rig.Equal(t, "the folders", s.newBox().sh("echo $PWD * /root/.too*"), "/home/user/proj main /root/.tools")
}
