# NEW-730. Any answer on the way to a bucket was taken for a fact about its data

## How it showed

Five seconds of a proxy's plain 404 crashed an actor with "pack not found", and rolled back acknowledged work. A 206 in chunks made sound data "damaged", with advice to reboot.
A table of 38 fronts against 9 calls then misled the old code in 80 cases, and showed worse: a page of HTML with 200 passed for a stored pack, and for an empty listing.

## Cause

The S3 library trusts a status. To it any 404 is `NoSuchKey`, any 200 is success, and any XML, HTML included, is a listing. The store passed that on, and took one read of bad bytes for damage.

## Fix

A transport under the library fails each answer that lacks the form of S3's own. So every caller is covered at once: reads, the collector, the data key, the catalog and `store check`.
"Damaged" takes a second read with the same bad bytes, and a listing that has an object of that size. A deletion asks with a GET, since a 404 to a HEAD has no body.

A reboot is now advised for damage only if it is in the memory and no pack is missing. The command line no longer calls a retry safe if the checkpoint cannot be read.

| also tried or weighed | why not |
|---|---|
| Compare the bytes with the ETag | It is no MD5 under SSE-KMS, and a range cannot be compared with it |
| Refuse `Content-Type: text/html` | Services guess a type from the bytes, and a proxy's page may be JSON |
| Demand `<LocationConstraint>` as the outer element | Built, and SeaweedFS's gateway failed it: it wraps that in another |
| Read the whole pack to confirm damage | A reader halves a bad span down to single frames, which would be thousands of reads of 4 MiB |
| Confirm `NoSuchKey` with a listing | It is the service's own word, and the catalog asks for absent objects all the time |

Three ways to set up a bucket were mended with it. A key that may list only the prefix works. An endpoint with a path is refused, since the library signs without it.
A service that ignores `If-None-Match` is refused at a node's start, by two puts of one small object.

## Test

    go test ./internal/storage/store -run 'Bucket|IfNoneMatch'
    go test ./test -run 'Bucket|NeitherAReboot'

## Cost

A sound read costs one more hash of its bytes. A start costs one put. A service that lies in S3's own XML is still believed, and so is a front that changes the same bytes of every read in the same way.
