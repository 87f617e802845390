# CNX-7. In an E2B build, a copy with a wildcard makes a folder

## How it showed

A model that tested the clients found it. `COPY target/*.jar app.jar` made a folder `app.jar`, where Docker makes a file.

## Cause

The source is the folder before the first wildcard, with only the files that match.

## Fix

None, since E2B does the same. Its `commands/copy.go`, in `e2b-dev/infra` at commit 05dc6829, cuts the pattern off and moves that folder's contents. That was read, and not run.
Docker's rule would turn `/app` into a file in `copy('package*.json', '/app')`, which works today. The manual now states the rule.

## Test

`TestE2BsSDKBuildsTemplates` copies with a wildcard that has two matches. No test has a single match.

## Cost

None.
