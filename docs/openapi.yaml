openapi: 3.0.3
info:
  title: Torpor
  version: "1"
  description: The calls of the HTTP API. api.md says what each promises. A field or a query parameter that is not here gets 400.
  license: {name: Apache-2.0}
servers:
  - url: http://127.0.0.1:7420
security:
  - token: []

paths:
  /v1/actors:
    get:
      operationId: listActors
      summary: List actors by id
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 100}, description: At most 1000 are returned.}
        - {name: after, in: query, schema: {type: string}, description: The last page's `next`.}
        - {name: prefix, in: query, schema: {type: string}, description: Keep only the actors whose ids begin so.}
        - {name: labels, in: query, schema: {type: string}, description: "Keep only those that have each of KEY=VALUE,KEY=VALUE. The first is looked up in an index."}
        - {name: template, in: query, schema: {type: string}, description: Keep only those of this template.}
        - {name: state, in: query, schema: {type: string, enum: [running, waiting, asleep]}}
        - {name: unused_for, in: query, schema: {type: string}, description: "Keep only those that have had no work for so long, such as 720h."}
        - name: build
          in: query
          schema: {type: string}
          description: Keep only the actors whose memory needs this sandbox build, or with `old` any old one. A page may then be empty, and not the last.
      responses:
        "200":
          description: A page, which a filter may leave short or empty. `next` is empty on the last.
          content:
            application/json:
              schema:
                type: object
                required: [actors, next]
                properties:
                  actors: {type: array, items: {$ref: "#/components/schemas/Actor"}}
                  next: {type: string}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: createActors
      summary: Register many actors
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [template, ids]
              properties:
                template: {$ref: "#/components/schemas/Name"}
                ids: {type: array, minItems: 1, maxItems: 1000, items: {$ref: "#/components/schemas/Name"}}
                labels: {$ref: "#/components/schemas/LabelChanges"}
                ttl: {$ref: "#/components/schemas/TTL"}
                expires: {$ref: "#/components/schemas/Time"}
      responses:
        "204": {description: They all exist.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}:
    parameters:
      - $ref: "#/components/parameters/ID"
    put:
      operationId: createActor
      summary: Register an actor
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [template]
              properties:
                template: {$ref: "#/components/schemas/Name"}
                memory: {$ref: "#/components/schemas/Bytes"}
                disk: {$ref: "#/components/schemas/Bytes"}
                cpus: {type: number}
                privileged: {$ref: "#/components/schemas/Privileged"}
                allow_egress: {$ref: "#/components/schemas/Egress"}
                egress_headers: {$ref: "#/components/schemas/EgressHeaders"}
                labels: {$ref: "#/components/schemas/LabelChanges"}
                ttl: {$ref: "#/components/schemas/TTL"}
                expires: {$ref: "#/components/schemas/Time"}
      responses:
        "200": {$ref: "#/components/responses/Actor"}
        "201": {$ref: "#/components/responses/Actor"}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: updateActor
      summary: Change an actor's own limits, its labels or its expiry, with no reboot
      parameters:
        - $ref: "#/components/parameters/Wait"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: A limit that is left out stays as it is. Only an admin may raise one, or a tenant up to its own limits.
              minProperties: 1
              additionalProperties: false
              properties:
                memory: {$ref: "#/components/schemas/Bytes"}
                disk: {$ref: "#/components/schemas/Bytes"}
                cpus: {type: number}
                privileged: {$ref: "#/components/schemas/Privileged"}
                allow_egress: {$ref: "#/components/schemas/Egress"}
                egress_headers: {$ref: "#/components/schemas/EgressHeaders"}
                labels: {$ref: "#/components/schemas/LabelChanges"}
                ttl: {$ref: "#/components/schemas/TTL"}
                expires: {$ref: "#/components/schemas/Time"}
      responses:
        "200": {$ref: "#/components/responses/Actor"}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getActor
      summary: Describe an actor, without waking it
      responses:
        "200": {$ref: "#/components/responses/Actor"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteActor
      summary: Fence an actor, and free its storage
      parameters:
        - {name: uid, in: query, schema: {type: string}, description: "Delete only the actor whose GET had this in its header Torpor-Uid."}
      responses:
        "204": {description: It is gone.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/http/{path}:
    parameters:
      - $ref: "#/components/parameters/ID"
      - {name: path, in: path, required: true, schema: {type: string}, description: "The guest's path, which may have slashes and a query."}
      - {name: Idempotency-Key, in: header, schema: {type: string, maxLength: 128}, description: The request id. It is made up if absent.}
      - {name: Torpor-Port, in: header, schema: {type: integer, minimum: 1, maximum: 65535}, description: "A port of the guest, in place of the template's."}
      - {name: Torpor-Durable, in: header, schema: {type: boolean}, description: Answer only once a complete checkpoint holds the request.}
      - {name: Torpor-Uid, in: header, schema: {type: string}, description: Deliver it only to the actor whose GET had this in the same header.}
      - $ref: "#/components/parameters/Revision"
      - $ref: "#/components/parameters/Wait"
      - $ref: "#/components/parameters/ExpectRollbacks"
    post:
      operationId: callActor
      summary: Hand a request to an actor, and wake it if need be
      description: Every other method is passed on in the same way.
      requestBody:
        content:
          "*/*": {schema: {type: string, format: binary}}
      responses:
        default:
          description: The guest's response, with any status. If it has `Torpor-Error`, it is a Problem instead.
          headers:
            Idempotency-Key: {schema: {type: string}}
            Torpor-Epoch: {schema: {$ref: "#/components/schemas/Count"}, description: The epoch that the request ran in.}
            Torpor-Checkpoint: {schema: {$ref: "#/components/schemas/Count"}, description: The newest complete checkpoint.}
            Torpor-Seq: {schema: {$ref: "#/components/schemas/Count"}, description: Its place in the actor's order.}
            Torpor-Rollbacks: {schema: {$ref: "#/components/schemas/Count"}, description: How many crashes have lost work.}
            Torpor-Node: {schema: {type: string}}
            Torpor-Woke-From: {schema: {type: string, enum: [running, memory, disk, remote, template]}}
            Torpor-Replayed: {schema: {type: boolean}, description: Set on the answer to a repeat.}
            Torpor-Error: {schema: {$ref: "#/components/schemas/Code"}}
            Server-Timing: {schema: {type: string}, description: "Milliseconds for queue, lease, restore and actor."}

  /v1/actors/{id}/pause:
    post:
      operationId: pauseActor
      summary: Save an actor, and free its worker
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/ExpectRollbacks"
        - {name: drop, in: query, schema: {type: string, enum: ["false", memory, "true"]}, description: Which cached copies every node forgets.}
      responses:
        "200": {$ref: "#/components/responses/Checkpoint"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/resume:
    post:
      operationId: resumeActor
      summary: Wake an actor ahead of need
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Wait"
        - {name: node, in: query, schema: {type: string}, description: "Wake it there, and move it if need be."}
      responses:
        "200": {$ref: "#/components/responses/Checkpoint"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/prefetch:
    post:
      operationId: prefetchActor
      summary: Hint that a request is coming, so that the actor is brought into RAM
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Wait"
      responses:
        "202": {description: The hint was accepted. It takes no worker and runs none of the guest's code.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/reboot:
    post:
      operationId: rebootActor
      summary: End an actor's processes, and start its command afresh on the same files
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/ExpectRollbacks"
        - {name: Idempotency-Key, in: header, schema: {type: string, maxLength: 128}, description: A repeat does nothing.}
        - {name: rescue, in: query, schema: {type: boolean}, description: Start only the guest agent.}
        - {name: build, in: query, schema: {type: string}, description: "Refuse with 409, unless the actor's memory needs this sandbox build."}
      requestBody:
        description: Gives the actor another template. It takes an admin's or a tenant's token.
        content:
          application/json:
            schema:
              type: object
              required: [template, keep]
              additionalProperties: false
              properties:
                template: {type: string}
                keep: {type: array, minItems: 1, maxItems: 64, items: {type: string}, description: The absolute paths that the actor keeps.}
      responses:
        "200":
          description: A checkpoint that holds only the files is complete.
          headers:
            Torpor-Rollbacks: {required: true, schema: {$ref: "#/components/schemas/Count"}}
          content:
            application/json:
              schema:
                type: object
                required: [checkpoint, started]
                properties:
                  checkpoint: {$ref: "#/components/schemas/Count"}
                  started: {type: boolean, description: The new command was seen to listen.}
                  problem: {type: string, description: Why it was not.}
                  snapshot: {type: string, description: The snapshot of the actor as it was before it got another template.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/rewind:
    post:
      operationId: rewindActor
      summary: Take an actor back to one of its snapshots or fallbacks, under the same id
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/ExpectRollbacks"
        - {name: Idempotency-Key, in: header, schema: {type: string, maxLength: 128}, description: A repeat does nothing.}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: It has either a snapshot's name, or the number of a checkpoint that `crash_loop` lists. That takes an admin's or a tenant's token.
              properties:
                snapshot: {$ref: "#/components/schemas/Name"}
                checkpoint: {$ref: "#/components/schemas/Count"}
      responses:
        "200":
          description: A new checkpoint with that memory and those files is complete.
          headers:
            Torpor-Rollbacks: {required: true, schema: {$ref: "#/components/schemas/Count"}}
          content:
            application/json:
              schema:
                type: object
                required: [checkpoint]
                properties:
                  checkpoint: {$ref: "#/components/schemas/Count"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/export:
    post:
      operationId: exportActor
      summary: Read an actor as one file, with its memory, or its files alone as a tar
      parameters:
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/ExpectRollbacks"
        - {name: files, in: query, schema: {type: boolean}, description: Send only a tar of its files.}
      responses:
        "200":
          description: The file. If it cannot be finished, the connection is reset.
          headers:
            Torpor-Checkpoint: {required: true, schema: {$ref: "#/components/schemas/Count"}}
            Torpor-Rollbacks: {required: true, schema: {$ref: "#/components/schemas/Count"}}
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/import:
    post:
      operationId: importActor
      summary: Make an actor from an exported one
      parameters:
        - $ref: "#/components/parameters/ID"
        - {name: memory, in: query, schema: {type: boolean, default: true}, description: "With false, its command starts afresh."}
        - {name: template, in: query, schema: {$ref: "#/components/schemas/Name"}, description: "The body is a tar, and this gives the command and limits. Without it, the call is for admins."}
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        "201":
          description: The actor exists, and is asleep.
          content:
            application/json:
              schema:
                type: object
                required: [id]
                properties:
                  id: {$ref: "#/components/schemas/Name"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/fork:
    post:
      operationId: forkActor
      summary: Make new actors with this one's memory, processes and files
      parameters:
        - {name: Idempotency-Key, in: header, schema: {type: string, maxLength: 128}, description: Only a repeat with the same key may find its name taken.}
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/ExpectRollbacks"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Give id or ids. A limit that is left out is the source's, and only an admin may raise one.
              properties:
                id: {$ref: "#/components/schemas/Name"}
                ids: {type: array, minItems: 1, maxItems: 100, items: {$ref: "#/components/schemas/Name"}}
                memory: {$ref: "#/components/schemas/Bytes"}
                disk: {$ref: "#/components/schemas/Bytes"}
                cpus: {type: number}
                privileged: {$ref: "#/components/schemas/Privileged"}
                allow_egress: {$ref: "#/components/schemas/Egress"}
                egress_headers: {$ref: "#/components/schemas/EgressHeaders"}
      responses:
        "200": {$ref: "#/components/responses/Forked"}
        "201": {$ref: "#/components/responses/Forked"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/snapshot:
    post:
      operationId: snapshotActor
      summary: Make a warm template of an actor
      parameters:
        - {name: Idempotency-Key, in: header, schema: {type: string, maxLength: 128}, description: Only a repeat with the same key may find its name taken.}
        - $ref: "#/components/parameters/ID"
        - $ref: "#/components/parameters/Wait"
        - $ref: "#/components/parameters/ExpectRollbacks"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties:
                name: {$ref: "#/components/schemas/Name"}
      responses:
        "200": {$ref: "#/components/responses/Forked"}
        "201": {$ref: "#/components/responses/Forked"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/logs:
    get:
      operationId: readLogs
      summary: Read the latest of an actor's stdout and stderr, without waking it
      parameters:
        - $ref: "#/components/parameters/ID"
        - {name: tail, in: query, schema: {type: integer, minimum: 0}, description: Begin with so many of the last lines.}
        - {name: follow, in: query, schema: {type: boolean}, description: Go on until the actor is deleted.}
      responses:
        "200":
          description: The guest's own bytes, which may hold anything.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/timers:
    get:
      operationId: listTimers
      summary: List an actor's timers, the earliest first
      parameters:
        - $ref: "#/components/parameters/ID"
      responses:
        "200":
          description: The guest's own call it. The others are the runtime's.
          content:
            application/json:
              schema:
                type: object
                required: [timers]
                properties:
                  timers: {type: array, items: {$ref: "#/components/schemas/Timer"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/timers/{name}:
    delete:
      operationId: cancelTimer
      summary: Cancel a timer that the guest has set
      parameters:
        - $ref: "#/components/parameters/ID"
        - {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
      responses:
        "204": {description: It has no such timer now.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/templates:
    get:
      operationId: listTemplates
      summary: List templates
      responses:
        "200":
          description: All of them.
          content:
            application/json:
              schema:
                type: object
                required: [templates]
                properties:
                  templates: {type: array, items: {$ref: "#/components/schemas/Template"}}
                  offered: {type: array, items: {type: string}, description: Templates that are made when an actor first asks for them.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/templates/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    put:
      operationId: createTemplate
      summary: Make a template, and boot it once
      requestBody:
        required: true
        description: >-
          A Template as one line of JSON, without `id`, `created`, `replaced`, `build` and `snapshot`, and then its files as a tar stream.
          With `"replace": true` the name moves from the template that has it. With `"from": NAME` the files are unpacked over
          that template's, and may be left out. `from_id` is the `id` which that template must still have.
          E2B's tags use two more fields. With `"as_is": true` nothing boots, and the settings, files and memory are those of `from`.
          `"also": {NAME: TAG}` makes up to 19 more templates like the new one, all or none. With either, all the names must have one owner.
        content:
          application/octet-stream: {schema: {type: string, format: binary}}
      responses:
        "201":
          description: It has been made.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Template"}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: shareTemplate
      summary: Share a template with every tenant, or make it private
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [shared]
              properties:
                shared: {type: boolean}
                share_pages: {type: boolean, description: "Store it once for all, and not once for each tenant."}
      responses:
        "200":
          description: The template.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Template"}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteTemplate
      summary: Delete a template that no actor uses
      responses:
        "204": {description: It is gone.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/build-cache:
    get:
      operationId: listBuildCache
      summary: List the steps that builds of templates have cached. Each is deleted as a template is
      responses:
        "200": {$ref: "#/components/responses/BuildCache"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: useBuildCache
      summary: Note that a build uses some cached steps now, and return those that exist
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                steps:
                  type: array
                  maxItems: 1000
                  items:
                    type: object
                    required: [name]
                    additionalProperties: false
                    properties:
                      name: {$ref: "#/components/schemas/Name"}
                      step: {type: string, description: "If it is given, it and `bytes` are stored."}
                      bytes: {type: integer, format: int64}
      responses:
        "200": {$ref: "#/components/responses/BuildCache"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/builds:
    get:
      operationId: listBuilds
      summary: List the sandbox builds that nodes boot on, that templates need, or that are retired
      responses:
        "200":
          description: All of them. `GET /v1/actors?build=old` finds those that only actors need.
          content:
            application/json:
              schema:
                type: object
                required: [builds]
                properties:
                  builds:
                    type: array
                    items:
                      type: object
                      required: [id, newest_on, retired, templates]
                      properties:
                        id: {type: string}
                        newest_on: {type: array, items: {type: string}, description: The live nodes that boot guests on it.}
                        retired: {type: boolean}
                        templates: {type: array, items: {type: string}, description: The warm templates and snapshots whose memory it saved.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/builds/{build}/retire:
    parameters:
      - {name: build, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    post:
      operationId: retireBuild
      summary: Have every node refuse to wake an actor on a sandbox build
      responses:
        "204": {description: It is retired.}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: unretireBuild
      summary: Let nodes wake actors on it again
      responses:
        "204": {description: It is not retired.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tokens:
    post:
      operationId: createToken
      summary: Make a token
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              description: Give exactly one of actor, prefix, tenant, read and admin.
              additionalProperties: false
              properties:
                actor: {$ref: "#/components/schemas/Name"}
                prefix: {$ref: "#/components/schemas/Name"}
                tenant: {$ref: "#/components/schemas/Name"}
                read: {type: boolean}
                admin: {type: boolean}
                ttl: {type: string, description: "How long it lasts, such as 24h. Without it, until it is revoked."}
                note: {type: string, maxLength: 200}
      responses:
        "201":
          description: It has been made. Only this answer has `token`.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Token"}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: listTokens
      summary: List the tokens that still work
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 100}, description: At most 1000 are returned.}
        - {name: after, in: query, schema: {type: string}, description: The last page's `next`.}
      responses:
        "200":
          description: A page, which may be short. `next` is empty on the last.
          content:
            application/json:
              schema:
                type: object
                required: [tokens, next]
                properties:
                  tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
                  next: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tokens/{token}:
    delete:
      operationId: revokeToken
      summary: Revoke a token, and all that were made from it
      parameters:
        - {name: token, in: path, required: true, schema: {type: string}, description: Its id.}
      responses:
        "204": {description: Within 5 s no router takes it.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tenants:
    get:
      operationId: listTenants
      summary: List the tenants by name
      parameters:
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 100}, description: At most 1000 are returned.}
        - {name: after, in: query, schema: {type: string}, description: The last page's `next`.}
      responses:
        "200":
          description: A page. `next` is empty on the last.
          content:
            application/json:
              schema:
                type: object
                required: [tenants, next]
                properties:
                  tenants: {type: array, items: {$ref: "#/components/schemas/Tenant"}}
                  next: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tenants/{tenant}:
    parameters:
      - $ref: "#/components/parameters/Tenant"
    put:
      operationId: createTenant
      summary: Make a tenant
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/TenantSettings"}}
      responses:
        "200":
          description: It exists as asked.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Tenant"}}
        "201":
          description: It has been made.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Tenant"}}
        default: {$ref: "#/components/responses/Problem"}
    patch:
      operationId: updateTenant
      summary: Change a tenant's quotas and limits
      requestBody:
        required: true
        content:
          application/json: {schema: {$ref: "#/components/schemas/TenantSettings"}}
      responses:
        "200":
          description: The tenant.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Tenant"}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getTenant
      summary: Describe a tenant
      responses:
        "200":
          description: The tenant.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Tenant"}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteTenant
      summary: Delete a tenant that has no actors or templates, with its tokens, secrets, usage and webhook
      responses:
        "204": {description: It is gone.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/tenants/{tenant}/usage:
    get:
      operationId: getTenantUsage
      summary: Add up what a tenant has, and what its actors have ever used
      parameters:
        - $ref: "#/components/parameters/Tenant"
      responses:
        "200":
          description: The sum.
          content:
            application/json: {schema: {$ref: "#/components/schemas/TenantUsage"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/webhook:
    parameters:
      - {name: tenant, in: query, schema: {type: string}, description: "Whose webhook. It defaults to the token's own, and only an admin may name another."}
    put:
      operationId: setWebhook
      summary: Set the webhook, which is sent an Event in each request
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url]
              properties:
                url: {type: string, maxLength: 1024}
                events: {type: array, minItems: 1, items: {$ref: "#/components/schemas/EventType"}, description: It defaults to all.}
                new_secret: {type: boolean}
      responses:
        "200":
          description: It is set. Only this answer has `secret`.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Webhook"}}
        default: {$ref: "#/components/responses/Problem"}
    get:
      operationId: getWebhook
      summary: Describe the webhook, and how its deliveries go
      responses:
        "200":
          description: The webhook.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Webhook"}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteWebhook
      summary: Delete the webhook, and the events that wait for it
      responses:
        "204": {description: It is gone.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/secrets:
    get:
      operationId: listSecrets
      summary: List the secrets of the token's owner, without their values
      parameters:
        - $ref: "#/components/parameters/Owner"
        - {name: limit, in: query, schema: {type: integer, minimum: 1, default: 100}, description: At most 1000 are returned.}
        - {name: after, in: query, schema: {type: string}, description: The last page's `next`.}
      responses:
        "200":
          description: A page. `next` is empty on the last.
          content:
            application/json:
              schema:
                type: object
                required: [secrets, next]
                properties:
                  secrets: {type: array, items: {$ref: "#/components/schemas/Secret"}}
                  next: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/secrets/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string, pattern: "^[a-z0-9][a-z0-9_.-]{0,127}$"}}
      - $ref: "#/components/parameters/Owner"
    put:
      operationId: setSecret
      summary: Make a secret that nodes add to guests' requests, or replace its value
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [value]
              properties:
                value: {type: string, minLength: 1, maxLength: 8192, writeOnly: true, description: One line. No call returns it.}
      responses:
        "200":
          description: Its value has been replaced. Each request that a guest begins from now on has the new one.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Secret"}}
        "201":
          description: It has been made.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Secret"}}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: deleteSecret
      summary: Delete a secret
      responses:
        "204": {description: Each request that needs it is refused from now on.}
        default: {$ref: "#/components/responses/Problem"}

  /v1/actors/{id}/timeline:
    parameters:
      - $ref: "#/components/parameters/ID"
    get:
      operationId: getTimeline
      summary: Read an actor's latest wakes, checkpoints, moves and rollbacks
      responses:
        "200":
          description: The actor, and up to 12 stays, oldest first. dashboard.md explains them.
          content:
            application/json:
              schema:
                type: object
                required: [actor, stays]
                properties:
                  actor: {$ref: "#/components/schemas/Actor"}
                  stays: {type: array, items: {$ref: "#/components/schemas/Stay"}}
                  untimed_on: {type: array, items: {type: string}, description: The nodes whose part of the wakes is missing.}
                  wakes:
                    type: array
                    items:
                      type: object
                      properties:
                        at: {type: string, format: date-time}
                        node: {type: string}
                        from: {type: string, enum: [memory, disk, remote, template]}
                        queue_ms: {type: number}
                        lease_ms: {type: number}
                        restore_ms: {type: number}
                        actor_ms: {type: number}
        default: {$ref: "#/components/responses/Problem"}

  /v1/revision:
    get:
      operationId: getRevision
      summary: Get a revision that covers every actor which exists
      parameters:
        - $ref: "#/components/parameters/Revision"
      responses:
        "200":
          description: A value for the header Torpor-Revision.
          content:
            application/json:
              schema:
                type: object
                required: [revision]
                properties:
                  revision: {type: string}
        default: {$ref: "#/components/responses/Problem"}

  /v1/overview:
    get:
      operationId: getOverview
      summary: Read the whole cluster's tiers, wakes, queues and workers
      responses:
        "200":
          description: The latest gathering. dashboard.md explains it.
          content:
            application/json: {schema: {$ref: "#/components/schemas/Overview"}}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes:
    get:
      operationId: listNodes
      summary: List the live nodes
      responses:
        "200":
          description: All of them.
          content:
            application/json:
              schema:
                type: object
                required: [nodes]
                properties:
                  nodes:
                    type: array
                    items: {$ref: "#/components/schemas/Node"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes/{name}:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    get:
      operationId: getNode
      summary: Describe a live node
      responses:
        "200":
          description: The node.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Node"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/nodes/{name}/drain:
    parameters:
      - {name: name, in: path, required: true, schema: {type: string}}
    post:
      operationId: drainNode
      summary: Have a node hand its actors over and take no more
      parameters:
        - {name: streams, in: query, description: How long open streams may go on., schema: {type: string, default: 30s}}
        - {name: force, in: query, description: "Drain even the last node that serves, or dismiss one that is gone for good.", schema: {type: boolean}}
      responses:
        "200":
          description: The drain has begun.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Node"}
        default: {$ref: "#/components/responses/Problem"}
    delete:
      operationId: undrainNode
      summary: Have a node take actors again
      responses:
        "200":
          description: It does.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Node"}
        default: {$ref: "#/components/responses/Problem"}

  /v1/members:
    get:
      operationId: listMembers
      summary: Examine every process of the cluster
      parameters:
        - {name: machine, in: query, description: Ask only whether this machine may stop., schema: {type: string}}
        - {name: zone, in: query, description: Ask only whether this zone may stop., schema: {type: string}}
        - {name: census, in: query, description: "Also count the copies of every pack, as a machine or a zone always does.", schema: {type: boolean}}
      responses:
        "200":
          description: If it is ready, any one of them may be restarted.
          content:
            application/json:
              schema:
                type: object
                properties:
                  ready: {type: boolean}
                  format: {type: integer, description: The format that the cluster writes.}
                  unreleased: {type: boolean, description: "Set in a restored cluster that fires no timers or webhooks yet. It does not count for `ready`."}
                  obstacles: {type: array, items: {type: string}, description: "Why the machine or zone may not stop, or what the census has found."}
                  missing:
                    type: array
                    description: The nodes that have died, or were stopped without a drain.
                    items:
                      type: object
                      properties:
                        role: {type: string, enum: [node]}
                        name: {type: string}
                        addr: {type: string}
                        state: {type: string, enum: [down, stopped]}
                        problem: {type: string}
                  members:
                    type: array
                    items:
                      type: object
                      properties:
                        role: {type: string, enum: [registry, store, node, router]}
                        name: {type: string}
                        addr: {type: string}
                        state: {type: string, enum: [serving, leading, retiring, draining, drained, filling, ignored, full, down]}
                        problem: {type: string}
                        format: {type: integer, description: "That of the process's program, if it has said."}
        default: {$ref: "#/components/responses/Problem"}

  /v1/upgrade/finish:
    post:
      operationId: finishUpgrade
      summary: Raise the cluster's format to that of its programs
      description: It gives 409 while any process is down, or runs an earlier release.
      responses:
        "200":
          description: The upgrade can no longer be undone.
          content:
            application/json:
              schema:
                type: object
                properties:
                  format: {type: integer}
        default: {$ref: "#/components/responses/Problem"}

  /readyz:
    get:
      operationId: checkReadiness
      summary: Whether a load balancer should use this node
      security: []
      responses:
        "200": {description: "It is not drained, stopping or cut off from the store or the registry."}
        default: {$ref: "#/components/responses/Problem"}

  /metrics:
    get:
      operationId: readMetrics
      summary: This node's metrics
      responses:
        "200": {description: Prometheus text.}
        default: {$ref: "#/components/responses/Problem"}

  /healthz:
    get:
      operationId: checkLiveness
      summary: Liveness
      security: []
      responses:
        "200": {description: The node serves.}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    Revision:
      name: Torpor-Revision
      in: header
      schema: {type: string}
      description: Any call may have it. It is `0` at first, and then that of the last answer.
    Owner:
      name: owner
      in: query
      schema: {type: string}
      description: "Whose secrets: admin, prefix:TEXT, actor:ID or actor:ID/LIFE. It defaults to the token's own scope, and only an admin may name another. A list also takes deleted, for those of all deleted actors."
    Tenant: {name: tenant, in: path, required: true, schema: {type: string, maxLength: 24, pattern: "^[a-z0-9]+(-[a-z0-9]+){0,2}$"}}
    ID: {name: id, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    Wait: {name: Torpor-Wait, in: header, schema: {type: string, default: 10s}, description: "How long to hold it before delivery, up to 5m."}
    ExpectRollbacks:
      {name: Torpor-Expect-Rollbacks, in: header, schema: {$ref: "#/components/schemas/Count"}, description: Refuse it unless the count of rollbacks is still this.}

  responses:
    BuildCache:
      description: Cached steps, and the router's time.
      content:
        application/json:
          schema:
            type: object
            required: [steps, now]
            properties:
              now: {type: string, format: date-time}
              prefix: {type: string, description: "What the names in the caller's cache begin with."}
              steps:
                type: array
                items:
                  type: object
                  required: [name, id]
                  properties:
                    name: {$ref: "#/components/schemas/Name"}
                    id: {type: string}
                    of: {type: string, description: "The actor that ran it, unless it only imported files."}
                    step: {type: string, description: The instruction.}
                    bytes: {type: integer, format: int64, description: About how much it added to the files.}
                    created: {type: string, format: date-time}
                    used: {type: string, format: date-time}
    Actor:
      description: The actor.
      content:
        application/json: {schema: {$ref: "#/components/schemas/Actor"}}
    Checkpoint:
      description: The newest complete checkpoint.
      headers:
        Torpor-Rollbacks: {schema: {$ref: "#/components/schemas/Count"}}
      content:
        application/json:
          schema:
            type: object
            required: [checkpoint]
            properties:
              checkpoint: {$ref: "#/components/schemas/Count"}
    Forked:
      description: It has been made, by this call (201) or an earlier one (200).
      headers:
        Torpor-Rollbacks: {schema: {$ref: "#/components/schemas/Count"}}
      content:
        application/json:
          schema:
            type: object
            required: [checkpoint]
            properties:
              checkpoint: {$ref: "#/components/schemas/Count"}
              ids: {type: array, items: {$ref: "#/components/schemas/Name"}}
              uids: {type: object, additionalProperties: {type: string}, description: "The Torpor-Uid of each fork, by its id. In a repeat, a fork that has been deleted has a uid that no actor has."}
              name: {$ref: "#/components/schemas/Name"}
    Problem:
      description: An error of the runtime's own.
      headers:
        Torpor-Error: {required: true, schema: {$ref: "#/components/schemas/Code"}}
        Retry-After: {schema: {type: integer}, description: "Seconds, with 429, 503 and 504."}
        Torpor-Series: {schema: {type: string}, description: "The current series, if the call named one that has ended. See api.md."}
      content:
        application/problem+json:
          schema:
            type: object
            required: [type, title, status, code, detail]
            properties:
              type: {type: string}
              title: {type: string}
              status: {type: integer}
              code: {$ref: "#/components/schemas/Code"}
              detail: {type: string}
              needs_reboot: {type: boolean, description: "The actor's memory cannot be restored or run, so a retry is of no use."}
              in_part: {type: boolean, description: "The actor may have done some or all of the request."}
              put_back: {type: boolean, description: "The cluster has gone back to a time before the call's Torpor-Revision."}

  schemas:
    Node:
      type: object
      properties:
        name: {type: string}
        workers: {type: integer}
        free_workers: {type: integer}
        state: {type: string, enum: [serving, draining, drained, unreachable, dismissed]}
        actors_left: {type: integer, description: While it is draining.}
    Name: {type: string, pattern: "^[a-z0-9][a-z0-9-]{0,62}$"}
    Count: {type: integer, format: int64, minimum: 0}
    Bytes: {type: integer, format: int64, minimum: 0}
    Privileged:
      type: boolean
      description: >-
        Whether a guest may run containers and mount file systems. True counts from its next boot, and false at once.
        A tenant's actors need it among the tenant's limits too. An answer leaves it out unless it is true.
    Egress: {type: array, items: {type: string}, description: "As in a Template. An empty list allows nothing."}
    EgressHeaders:
      type: array
      maxItems: 32
      description: Headers that the node sets on the guest's HTTPS requests. secrets.md explains them.
      items:
        type: object
        required: [host, name, value]
        properties:
          host: {type: string, description: "A name, *.DOMAIN or an IPv4 address, and then :PORT if that is not 443."}
          name: {type: string}
          value: {type: string, description: "Text that names a secret as ${secrets.NAME}. It is empty in an answer if E2B's API set it."}
          owner: {type: string, description: "Whose secrets the value names. It defaults to the caller's own."}
          life: {type: string, description: "Which actor of the id an owner actor:ID is. It defaults to the present one, or else the next."}
    Time: {type: string, format: date-time}
    TTL: {type: string, description: "How long from now until the actor is deleted, such as 24h, or else never."}
    Labels: {type: object, maxProperties: 16, additionalProperties: {type: string, maxLength: 256}}
    LabelChanges: {type: object, additionalProperties: {type: string, nullable: true}, description: "A label that is null is taken off, and one that is left out stays."}
    Usage:
      type: object
      description: As of the actor's newest checkpoint.
      properties:
        cpu_ms: {$ref: "#/components/schemas/Count"}
        wakes: {$ref: "#/components/schemas/Count"}
        received_bytes: {$ref: "#/components/schemas/Bytes"}
        sent_bytes: {$ref: "#/components/schemas/Bytes"}
        stored_bytes: {$ref: "#/components/schemas/Bytes"}
        cold_bytes: {$ref: "#/components/schemas/Bytes"}
        cold_fallback_bytes: {$ref: "#/components/schemas/Bytes"}
        last_use: {$ref: "#/components/schemas/Time"}
    TenantUsage:
      type: object
      properties:
        at: {$ref: "#/components/schemas/Time"}
        actors: {$ref: "#/components/schemas/Count"}
        templates: {$ref: "#/components/schemas/Count"}
        cpu_ms: {$ref: "#/components/schemas/Count"}
        wakes: {$ref: "#/components/schemas/Count"}
        received_bytes: {$ref: "#/components/schemas/Bytes"}
        sent_bytes: {$ref: "#/components/schemas/Bytes"}
        stored_bytes: {$ref: "#/components/schemas/Bytes"}
        cold_bytes: {$ref: "#/components/schemas/Bytes"}
        last_use: {$ref: "#/components/schemas/Time"}
    Quotas:
      type: object
      description: 0 stands for no bound.
      properties:
        actors: {$ref: "#/components/schemas/Count"}
        stored_bytes: {$ref: "#/components/schemas/Bytes"}
        workers: {$ref: "#/components/schemas/Count"}
    TenantLimits:
      type: object
      description: The most that the tenant may give an actor or a template.
      properties:
        memory: {$ref: "#/components/schemas/Bytes"}
        disk: {$ref: "#/components/schemas/Bytes"}
        cpus: {type: number}
        privileged: {$ref: "#/components/schemas/Privileged"}
        allow_egress: {$ref: "#/components/schemas/Egress"}
    TenantSettings:
      type: object
      properties:
        quotas: {$ref: "#/components/schemas/Quotas"}
        limits: {$ref: "#/components/schemas/TenantLimits"}
        adopt: {type: boolean, description: "Only in a PUT: give it the actors and templates that have its names already."}
    Tenant:
      type: object
      required: [name, id, created, quotas, limits, full]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        id: {type: string}
        created: {$ref: "#/components/schemas/Time"}
        quotas: {$ref: "#/components/schemas/Quotas"}
        limits: {$ref: "#/components/schemas/TenantLimits"}
        full: {type: boolean, description: It stores more than its quota.}
    EventType: {type: string, enum: [actor.created, actor.updated, actor.crashed, actor.rebooted, actor.rewound, actor.expired, actor.deleted]}
    Event:
      type: object
      required: [id, type, timestamp, data]
      properties:
        id: {type: string}
        type: {$ref: "#/components/schemas/EventType"}
        timestamp: {$ref: "#/components/schemas/Time"}
        data:
          type: object
          properties:
            id: {$ref: "#/components/schemas/Name"}
            uid: {type: string}
            tenant: {$ref: "#/components/schemas/Name"}
            template: {$ref: "#/components/schemas/Name"}
            rollbacks: {$ref: "#/components/schemas/Count"}
            usage: {$ref: "#/components/schemas/Usage"}
            labels: {$ref: "#/components/schemas/Labels"}
            expires: {$ref: "#/components/schemas/Time"}
    Webhook:
      type: object
      required: [url, events, pending, dropped]
      properties:
        url: {type: string}
        events: {type: array, items: {$ref: "#/components/schemas/EventType"}}
        secret: {type: string}
        pending: {$ref: "#/components/schemas/Count"}
        dropped: {$ref: "#/components/schemas/Count"}
        failure: {type: string, description: Why the latest delivery failed.}
    Secret:
      type: object
      required: [owner, name, version, created, updated]
      properties:
        owner: {type: string}
        life: {type: string, description: "Which actor of the id an owner actor:ID is."}
        name: {type: string}
        version: {type: integer, format: int64, description: How many values it has had.}
        metadata: {type: object, additionalProperties: {type: string}, description: Only E2B's API sets it.}
        created: {type: string, format: date-time}
        updated: {type: string, format: date-time}
    Code:
      type: string
      enum: [not_delivered, overloaded, unconfirmed, interrupted, rolled_back, already_ran, state_lost, key_reused,
             conflict, bad_request, unauthenticated, forbidden, not_found, too_large, port_closed, over_quota]
    Actor:
      type: object
      required: [id, template, state, node, epoch, checkpoint, rollbacks, lost, in_part]
      properties:
        id: {$ref: "#/components/schemas/Name"}
        template: {$ref: "#/components/schemas/Name"}
        state: {type: string, enum: [running, waiting, asleep]}
        stale: {type: boolean, description: "Set if its node has not answered, or no longer has it. The state is then a guess, and the epoch may be too low."}
        node: {type: string}
        epoch: {$ref: "#/components/schemas/Count"}
        checkpoint: {$ref: "#/components/schemas/Count"}
        rollbacks: {$ref: "#/components/schemas/Count"}
        restores:
          type: array
          description: The times that it was brought back from a backup. Any request between last_seq and next_seq is undone.
          items:
            type: object
            required: [backup, last_seq, next_seq]
            properties:
              backup: {type: string, format: date-time}
              last_seq: {$ref: "#/components/schemas/Count"}
              next_seq: {$ref: "#/components/schemas/Count"}
        lost: {type: array, items: {$ref: "#/components/schemas/SeqRange"}}
        in_part:
          type: array
          description: The requests that ended with no response, or in whose middle a crash, a reboot or a rewind came. The guest may have finished them, even if `lost` has them.
          items: {$ref: "#/components/schemas/SeqRange"}
        group: {type: array, items: {type: string}, description: The nodes on whose machines its packs belong.}
        build: {type: string, description: "The sandbox build that its memory needs, if it has any."}
        memory: {$ref: "#/components/schemas/Bytes"}
        disk: {$ref: "#/components/schemas/Bytes"}
        cpus: {type: number}
        privileged: {$ref: "#/components/schemas/Privileged"}
        allow_egress: {$ref: "#/components/schemas/Egress"}
        egress_headers: {$ref: "#/components/schemas/EgressHeaders"}
        tenant: {$ref: "#/components/schemas/Name"}
        created: {$ref: "#/components/schemas/Time"}
        expires: {$ref: "#/components/schemas/Time"}
        labels: {$ref: "#/components/schemas/Labels"}
        usage: {$ref: "#/components/schemas/Usage"}
        crash_loop:
          type: object
          description: Present while the guest keeps exiting, and until it has outlived those exits.
          properties:
            crashes: {$ref: "#/components/schemas/Count"}
            cause: {type: string}
            next_wake: {type: string, format: date-time}
            needs_reboot: {type: boolean, description: "It is not woken again, even at `next_wake`, until it is rebooted or rewound, or its limits change."}
            fallbacks:
              type: array
              description: The earlier checkpoints that a rewind can go back to, the newest first.
              items: {$ref: "#/components/schemas/Count"}
    Timer:
      type: object
      required: [name, at, do]
      properties:
        name: {type: string}
        at: {type: string, format: date-time}
        do: {type: string, enum: [call, pause, delete, wake]}
        failed: {type: integer, description: How often it has been fired in vain.}
    SeqRange:
      type: object
      required: [first_seq, last_seq]
      properties:
        first_seq: {$ref: "#/components/schemas/Count"}
        last_seq: {$ref: "#/components/schemas/Count"}
    Stay:
      type: object
      required: [node, began, wakes, first_epoch, last_epoch, checkpoints, checkpoint, rolled_back]
      properties:
        node: {type: string}
        moved_from: {type: string}
        began: {type: string, format: date-time}
        ended: {type: string, format: date-time}
        wakes: {type: object, additionalProperties: {$ref: "#/components/schemas/Count"}, description: By tier.}
        first_epoch: {$ref: "#/components/schemas/Count"}
        last_epoch: {$ref: "#/components/schemas/Count"}
        requests: {$ref: "#/components/schemas/SeqRange"}
        checkpoints: {$ref: "#/components/schemas/Count"}
        checkpoint: {$ref: "#/components/schemas/Count"}
        end: {type: string, enum: [slept, rebooted, crashed, failed, node_lost, restored, unknown], description: Absent while it lasts.}
        cause: {type: string}
        rolled_back: {type: boolean}
        lost: {$ref: "#/components/schemas/SeqRange"}
    Overview:
      type: object
      required: [age_ms, every_ms, actors, wakes, queues, nodes]
      properties:
        age_ms: {type: integer}
        every_ms: {type: integer}
        outage: {type: string, description: "What the whole cluster cannot do, if its registry or its store has too few processes left."}
        problems:
          type: array
          items:
            type: object
            properties:
              role: {type: string, enum: [registry, store, node]}
              name: {type: string}
              addr: {type: string}
              state: {type: string}
              problem: {type: string}
        refusals:
          type: array
          items:
            type: object
            properties:
              code: {type: string}
              count: {$ref: "#/components/schemas/Count"}
              detail: {type: string}
              at: {type: string, format: date-time}
        rollbacks:
          type: array
          items:
            type: object
            properties:
              id: {type: string}
              node: {type: string}
              at: {type: string, format: date-time}
              cause: {type: string}
        actors:
          type: object
          properties:
            registered: {$ref: "#/components/schemas/Count"}
            running: {$ref: "#/components/schemas/Count"}
            waiting: {$ref: "#/components/schemas/Count"}
            memory: {$ref: "#/components/schemas/Count"}
            disk: {$ref: "#/components/schemas/Count"}
            stored: {$ref: "#/components/schemas/Count"}
            estimated: {type: array, items: {type: string}, description: The counts that come from a sample.}
            stale: {type: boolean, description: The registry has not answered lately.}
        wakes:
          type: array
          items:
            type: object
            properties:
              from: {type: string, enum: [memory, disk, remote, template, all]}
              count: {$ref: "#/components/schemas/Count"}
              p50_ms: {type: number}
              p99_ms: {type: number}
        queues:
          type: object
          properties:
            held: {type: integer}
            waiting: {type: integer}
            saving: {type: integer}
            longest:
              type: array
              items:
                type: object
                properties:
                  id: {$ref: "#/components/schemas/Name"}
                  node: {type: string}
                  requests: {type: integer}
                  oldest_ms: {type: integer}
        nodes:
          type: array
          items:
            type: object
            properties:
              name: {type: string}
              state: {type: string, enum: [up, pending, silent, gone]}
              draining: {type: boolean}
              workers: {type: integer}
              running:
                type: array
                items:
                  type: object
                  properties:
                    id: {$ref: "#/components/schemas/Name"}
                    idle: {type: boolean}
              stopped: {type: integer, description: The actors whose state is waiting.}
              waiting: {type: integer, description: The actors that stand in line for a worker.}
              frozen: {type: integer}
              memory_bytes: {$ref: "#/components/schemas/Count"}
              memory_limit_bytes: {$ref: "#/components/schemas/Count"}
    Token:
      type: object
      required: [id, created]
      properties:
        id: {type: string}
        token: {type: string, description: The secret.}
        actor: {$ref: "#/components/schemas/Name"}
        prefix: {$ref: "#/components/schemas/Name"}
        tenant: {$ref: "#/components/schemas/Name"}
        read: {type: boolean}
        admin: {type: boolean}
        note: {type: string}
        parent: {type: string, description: "The id of the token that made it, and that it is revoked with."}
        created: {type: string, format: date-time}
        expires: {type: string, format: date-time}
    Template:
      type: object
      required: [name, command]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        command: {type: array, items: {type: string}}
        env: {type: array, items: {type: string}}
        workdir: {type: string}
        user: {type: string, description: "UID:GID, in numbers."}
        groups: {type: array, items: {type: integer}, description: "The user's other groups."}
        port: {type: integer}
        warm: {type: boolean}
        build: {type: string, description: "The sandbox build that saved its memory, if it has any."}
        snapshot: {type: boolean, description: It was made of an actor.}
        tenant: {$ref: "#/components/schemas/Name"}
        shared: {type: boolean}
        share_pages: {type: boolean}
        id: {type: string, description: "No other template has it, whatever its name."}
        created: {type: string, format: date-time}
        replaced: {type: boolean, description: "Its name has moved to a newer template, and it is deleted with its last actor."}
        source: {type: string, description: "The image, folder, tar or Dockerfile that it was made from."}
        digest: {type: string, description: "That of the image, or of a build's steps, or else of the tar that was sent."}
        tag: {type: string, description: "Its tag, if E2B's SDK made it."}
        e2b_build: {type: string, description: "The id of the build, if E2B's SDK made it."}
        e2b_name: {type: string, description: "The name that E2B's SDK gave it, unless that is its own."}
        privileged: {$ref: "#/components/schemas/Privileged"}
        allow_egress: {type: array, items: {type: string}, description: "HOST or HOST:PORT, where HOST is a name, *.DOMAIN, an IPv4 address or range, or * for the public internet"}
        egress_headers: {$ref: "#/components/schemas/EgressHeaders"}
        memory: {type: integer, format: int64, description: Bytes.}
        disk: {type: integer, format: int64, description: Bytes.}
        cpus: {type: number}
        processes: {type: integer}
        max_busy_ns: {type: integer, format: int64}
        checkpoint_every_ns: {type: integer, format: int64, description: "How long acknowledged work may go unsaved, from 1 s to 1 h. If absent, each node decides."}
        concurrent: {type: boolean, description: "A request to the template's own port does not wait for the last to begin its response."}
        keep_connection: {type: boolean, description: "A request to the template's own port may come on the last one's connection."}
        ignore_sync: {type: boolean, description: "An answer is not made durable by its guest's fsync."}
        exact_timers: {type: boolean, description: "The timers of an E2B sandbox that only polls are not batched."}
