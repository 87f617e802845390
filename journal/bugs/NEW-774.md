# NEW-774. An image's settings were lost

## How it showed

With `ENV PATH=/opt/venv/bin:...`, a command of E2B's SDK ran the system's Python. With `USER 1001` and `--agent`, the template's command could not open `/dev/stdout`.
A volume had no folder, and `EXPOSE` was ignored, which cost a wait of 30 s. By reading, `torpor actor shell` lost `PATH` too, and every command lost `ENV HOME`.
`template create base --base` fell from 2 GiB of memory and 16 GiB of disk to 1 and 4.

## Cause

A login shell reads `/etc/profile`, which sets `PATH`, and only a `PATH` of the caller's was put back. The other settings were not read.

## Fix

The image's `PATH` is put back before the system's folders. To set it outright would have lost what profiles put in front, such as `~/.local/bin` or an environment that they activate.
The template's command owns its output. Volumes become folders, and the image's own command gets the exposed port. A command after `--` keeps 8080, since it need not be the server that the image exposes.

## Test

    go test ./test/agent -run 'TestAnImageKeepsItsSettings|TestATemplateOfBasesFiles'
    go test ./cmd/torpor -run TestAnImagesOwnCommand

## Cost

An image that exposes one port, and whose own command listens on 8080, now needs `--port 8080`.
