# INP-2. `AWS_ENDPOINT_URL_S3` was ignored

## How it showed

A model that tested ordinary inputs found it. A node took its data and its signed requests to another endpoint than the AWS tools would.

## Cause

Only `AWS_ENDPOINT_URL` was read.

## Fix

The endpoint is chosen in the order of those tools: the URL, the two variables, the profile's services, and the profile. Their switch that ignores all but the first is heeded too.
The region stays as it was. Without one the client asks the service, whereas a profile's default region could be wrong for the bucket. The credentials already followed the usual order.

## Test

    go test ./internal/storage/store -run TestAnEndpointIsChosen

## Cost

A node whose environment names an endpoint that it used to ignore now goes there. It then refuses to start, since that store is not its own.

## Review

A model that tested the fix found that no bucket opened if `HOME` was `/dev/null`, or if any profile had a value on two lines (RWS-2). Both are now accepted.

    go test ./internal/storage/store -run HidesNoEndpoint
