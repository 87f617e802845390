# E2B_DOMAIN, and a preview's name with one label

2027-01-08. Status: in use, but each key now has its own secret: see [KD-42](bugs/KD-42.md).

The SDK is dropping its two URL variables. It then calls `api.DOMAIN` and `PORT-SANDBOXID.DOMAIN` by HTTPS, and our name `PORT-ID.SECRET.DOMAIN` fitted no wildcard certificate.
Over HTTPS the SDK is now told a long id, which ends in the secret. The cost is that `sandboxId` is longer than the actor's id, and that the secret is the same for every API key.

    go test ./test/e2b/packages -run Packages/options

## The options

The SDK puts the dot between the id and the domain itself, and the server chooses only those two. Only the last option was built.

- **`PORT-ID-SECRET` by way of the domain.** That was the first guess. No domain can take the dot away.
- **Let the id be the secret,** as at E2B. It has 100 random bits, but logs, webhooks and reading tokens all show it.
- **A certificate for each sandbox.** It needs an authority on the path of a create.
- **A long id with each key's own secret.** A revoked key's links would then end, as they do over plain HTTP. But `connect` goes on with the id that it was given, and ignores the answer's.
  So after a change of keys, every stored id would give dead previews, and `list` would match none of them.
- **A long id with one secret for the sandbox.** It opens the ports while any key that has connected is good. To shut out the holder of a revoked key, use `allowPublicTraffic: false`.

A label has 63 characters. A port takes 6, and a tenant's longest id 45, which leaves a hyphen and 11 characters: 55 bits. They can be guessed only by requests, and only by somebody who knows the id.

Over plain HTTP nothing has changed, since two labels do no harm there. Torpor's own API shortens an id only if its secret is right, because any other may be the name of an ordinary actor.

## Metrics and logs

E2B samples each sandbox every 5 s. Here that would keep every sandbox awake, so `getMetrics` takes one sample when it is asked.
For logs, a list in the guest agent's memory would need a wake to read, and would be lost in the crash that one wants to understand. So the guest agent writes to the actor's log, which is read without a wake.
That costs two small writes for each command.
