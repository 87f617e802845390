# PBL-2. When its endpoint was not found, a node went to Amazon in silence

## How it showed

A model that tried public bug reports found it. Under systemd, which sets no `HOME`, a node missed root's `~/.aws/config`, and sent its requests to Amazon. A misspelt `AWS_PROFILE` did the same.

## Cause

Amazon was the answer to everything that was not understood: a missing profile, a line that the INI library passed over, and an endpoint in the file of keys.

## Fix

The files are now read by the grammar of Python's `configparser`, which the AWS command line uses, and what it refuses is refused, by its line. The node logs the endpoint that it chose.
Where AWS's own tools disagree, as about an empty `AWS_PROFILE` or a file with both `[default]` and `[profile default]`, any endpoint that is found is taken, and only the fall to Amazon is refused.

| option | verdict |
|---|---|
| The `config` package of AWS's SDK for Go | Not built. It is a dozen modules for one lookup, and its grammar is not that of the command line |
| The INI library, with stricter options | Not built. It has none for a nested value after a blank line, or for a line that is indented below another |
| Our own reader, of 50 lines | Chosen |

We had botocore 1.43 resolve the endpoint of 4,000 random pairs of files and sets of variables, in a network namespace with no route out. The first try still took Amazon in 60 where botocore failed, on a value after `s3 =`.
Now 3,907 agree, and Torpor takes Amazon in none where botocore does not. It refuses 25 that botocore takes, and finds an endpoint in 68 that botocore refuses, of which it then refuses those that are no URL.
A later comparison by hand found two more ways to Amazon, both now closed: a no-break space before the `=`, and an `endpoint_url` that is indented below `region`.
The region still comes only from `?region=` or `AWS_REGION`. To take the profile's would break a cluster whose bucket is in another.

## Test

    go test ./internal/storage/store -run 'TestNoMistakeLeadsToAmazon|TestTheAWSFilesAreFoundWithNoHOME'

## Cost

A file that the AWS command line refuses now stops a node too, unless the bucket's URL has an endpoint.
