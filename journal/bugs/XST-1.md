# XST-1. After two members had restarted, the loss of the third and of a store server stopped the cluster

## How it showed

A model that tested [KB-5](KB-5.md)'s fix restarted two members in turn, and then killed the leader and one store server. The registry had had a quorum until then.
No node answered again until that server was back.

## Cause

A node learnt the members' processes every 10 s, and gRPC does not dial a member again until it is called. So the nodes knew neither new process.
They took the leader's death for a stop of every member, after which a check needs each of the catalog's servers.

## Fix

A node [dials a member again, and meets it](../../internal/registry/kv/contact.go), as soon as that has restarted. It writes the process down within 250 ms, for nodes that start later.
To meet the members every second was weighed. That still leaves a second, and a thousand nodes would make 3,000 reads in it.

A node that was frozen or stopped through all three restarts still needs another node's word, or every server.

## Test

    go test ./internal/registry/kv -run TestAClientMeetsAMemberAsSoonAsItHasRestarted

## Cost

Ten looks a second at three connections, with no call. Each node makes a few reads when a member comes back.
