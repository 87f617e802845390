# Restoring a guest that watches thousands of files

2027-01-05. Status: in use, as patches 0110 and 0112.

A language server watches every file of its project, and each watched file added 0.1 ms to a restore.
Now the sentry (gVisor's kernel) opens such a file only at its next use, and saves it as one flat record.
A restore with 10,000 watched files takes about 70 ms on a busy machine, and 20 ms of that is not due to files.

    go test ./test/files -run 'Stories/(watched_files|many_watches)' -bench RestoreWithWatches -benchtime 15x

## The problem

[Our early experiments](early-experiments.md) restored a guest in 41 ms with no watched file, 254 ms with 2,000 and 635 ms with 10,000. The
benchmark's TypeScript and Python workspaces spent 225 to 260 ms in the restore at every wake from packs. gVisor keeps a dentry (a cached
directory entry) for each watched file, and at a restore it opened those files one after another, on a mount whose folders and inodes were
not yet cached.

## What we tried

These are the median and the best of 9 or 15 restores, in ms. Half of the files have a second hard link. The machine's load was 75 to 135 on
32 cores, so trust the best times more.

| watched files | 1 | 2,000 | 10,000 |
|---|---|---|---|
| each is opened at the restore | 18, 17 | 258, 234 | not measured |
| each is opened at its next use (0110) | 36, 18 | 68, 52 | 187, 124 |
| each is opened at its next use, and saved as a flat record (0112) | 22, 17 | 35, 23 | 72, 58 |

In the TypeScript workspace, the mean restore from the store went from 260 ms to 77.

**Opening lazily.** An unopened inode keeps a list of the dentries that it was restored with, and any of them will do to open it. That is
what makes hard links work. It is opened before one of its names is removed or changed. A lookup of another link hands it the descriptor
that the lookup has just opened. A dentry that is evicted leaves the list, because its name can then go without the sentry noticing. That
last step needs no system call, so it cannot fail.

**Flat records.** With the opens gone, a profile put nine tenths of the restore in gVisor's loader of object graphs: a dentry, an inode, a
watch and their maps take about 10 µs. Saving them took longer still, and that is part of every pause. A file that is only watched has no
state but its name, its metadata and its watches. So a save takes it out of the graph, writes some 70 bytes, and puts it back when the guest
resumes. Folders, and files of which the sentry knows two names, stay in the graph.

## What it costs

A wake holds fewer descriptors: one for each watched file that it has used since, and not one to three for each that is watched. A file's
first use after a wake costs one more `openat`. If the host has no descriptor to spare just then, opening, renaming or deleting the file
gives `EMFILE`, and other calls give `EBADF`. Before, the whole restore failed. Each sandbox starts with a table of 16,384 descriptors,
which is 128 KiB. Since [NEW-151](bugs/NEW-151.md), a restore keeps a descriptor for each watched file.

## Wrong guesses

- **That opening lazily would be enough.** It left 100 ms for 10,000 files.
- **That a failed open could return -1 for the descriptor,** as our first experiment did. The seccomp filter kills a sentry that passes a
  negative one.

## Not tried

Creating the dentries themselves only at their next use. We have not profiled the 40 ms that are left.
