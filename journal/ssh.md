# ssh and forwarded ports

2027-01-08. Status: in use.

Editors, git and database clients speak ssh or plain TCP, and a user had to install `sshd` in the actor and invent a `ProxyCommand`.
The command line is now the ssh server itself, and each session or connection is a command of the guest agent. Nothing was timed.

    go test ./test/agent -run 'SSH|Forward'

| where the ssh server is | why not |
|---|---|
| OpenSSH's, in the guest | Every image needs it, with keys and an account, and clones would share the host's key. |
| In the guest agent | The agent is in every checkpoint and must stay small, and draws no random numbers so that clones are safe. Old actors would lack it. |
| In the router | It is another port to defend, and another kind of login. |
| In the command line (chosen) | `sftp` still needs a program in the guest, and `-R` is not built. |

A forwarded connection could have been an upgraded request, which is cheaper. But a move cuts those, and a command's streams are resumed. So each connection costs a process in the guest.
