openapi: 3.1.0
info:
  title: Pomona router API
  version: "1"
  description: >-
    The API of one pomonad process. Requests refuse unknown fields and parameters. Responses may gain fields in
    later versions. api.md explains authentication, limits and retries.
servers:
  - url: http://127.0.0.1:10000
security:
  - token: []

paths:
  /v1/tunnels:
    get:
      operationId: listTunnels
      summary: The saved tunnels of this head-end, without their histories
      responses:
        "200":
          description: Every tunnel.
          content:
            application/json:
              schema:
                type: object
                required: [tunnels]
                properties:
                  tunnels: {type: array, items: {$ref: "#/components/schemas/Tunnel"}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tunnels/{name}:
    parameters:
      - $ref: "#/components/parameters/Name"
    get:
      operationId: getTunnel
      summary: One tunnel, with its history
      parameters:
        - $ref: "#/components/parameters/IfMatch"
      responses:
        "200": {$ref: "#/components/responses/Tunnel"}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/RevisionMismatch"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: putTunnel
      summary: Create or replace a tunnel
      description: >-
        201 (created) and 200 (replaced) mean that the tunnel is up and saved. Three writes succeed even while
        the tunnel is down: a repeat of what is saved, a change of only the description, the customer or the
        prefixes, and a restore.
      parameters:
        - $ref: "#/components/parameters/IfMatch"
        - name: If-None-Match
          in: header
          description: Create only. The response is 412 if the tunnel exists.
          schema: {const: "*"}
        - $ref: "#/components/parameters/FromBackup"
      requestBody:
        required: true
        description: A request, or a tunnel as GET returns it. The revision of the latter acts as If-Match.
        content:
          application/json:
            schema:
              anyOf:
                - type: object
                  allOf: [{$ref: "#/components/schemas/TunnelFields"}]
                  required: [tail_end, bandwidth_mbps]
                  properties:
                    restore: {$ref: "#/components/schemas/Restore"}
                  unevaluatedProperties: false
                - $ref: "#/components/schemas/Tunnel"
      responses:
        "200": {$ref: "#/components/responses/Tunnel"}
        "201": {$ref: "#/components/responses/Tunnel"}
        "409": {$ref: "#/components/responses/Refused"}
        "412": {$ref: "#/components/responses/RevisionMismatch"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: patchTunnel
      summary: Change the given fields of a tunnel, make-before-break
      parameters:
        - $ref: "#/components/parameters/IfMatch"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              allOf: [{$ref: "#/components/schemas/TunnelFields"}]
              unevaluatedProperties: false
      responses:
        "200": {$ref: "#/components/responses/Tunnel"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        "412": {$ref: "#/components/responses/RevisionMismatch"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteTunnel
      summary: Delete a tunnel
      parameters:
        - $ref: "#/components/parameters/IfMatch"
      responses:
        "204": {description: The deletion is saved.}
        "404": {$ref: "#/components/responses/NotFound"}
        "412": {$ref: "#/components/responses/RevisionMismatch"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tunnels/{name}/preview:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: previewTunnel
      summary: Compute the path that a PUT would try first, and reserve nothing
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/TunnelRequest"}
      responses:
        "200":
          description: The path in this router's current view.
          content:
            application/json:
              schema:
                type: object
                required: [path, metric, path_delay_us, needs_preemption]
                properties:
                  path: {$ref: "#/components/schemas/Names"}
                  standby_path: {$ref: "#/components/schemas/Names"}
                  metric: {type: integer}
                  path_delay_us: {type: integer}
                  needs_preemption: {type: boolean}
                  max_tunnels: {type: integer, description: The limit of this head-end}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tunnels/{name}/trace:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: traceTunnel
      summary: Send a probe through the tunnel's label tables
      responses:
        "200":
          description: The routers that the probe passed.
          content:
            application/json:
              schema:
                type: object
                required: [hops, complete]
                properties:
                  complete: {type: boolean, description: The probe reached the tail-end.}
                  hops:
                    type: array
                    items:
                      type: object
                      required: [router, in_label, out_link, out_label]
                      properties:
                        router: {$ref: "#/components/schemas/Name"}
                        in_label: {type: integer, description: 0 at the head-end.}
                        out_link: {type: string, description: Empty at the last router.}
                        out_label: {type: integer, description: 0 at the last router.}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tunnels/{name}/switch:
    parameters:
      - $ref: "#/components/parameters/Name"
    post:
      operationId: switchTunnel
      summary: Exchange the active and the standby path
      description: A repeat exchanges them again, so after an unknown outcome read the tunnel first. No reoptimization reverts the choice until /v1/reoptimize is called.
      responses:
        "200":
          description: The tunnel on its former standby path.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Tunnel"}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/tunnel-batches:
    post:
      operationId: submitBatch
      summary: Create or replace many tunnels, each independently
      parameters:
        - $ref: "#/components/parameters/FromBackup"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [tunnels]
              additionalProperties: false
              properties:
                tunnels:
                  type: array
                  maxItems: 20000
                  items:
                    type: object
                    allOf: [{$ref: "#/components/schemas/TunnelFields"}]
                    required: [name, tail_end, bandwidth_mbps]
                    unevaluatedProperties: false
                    properties:
                      name: {$ref: "#/components/schemas/Name"}
                      expected_revision: {type: integer, description: "Acts as If-Match, and 0 as If-None-Match."}
                      restore: {$ref: "#/components/schemas/Restore"}
      responses:
        "200":
          description: One line for each tunnel, sent as it finishes.
          content:
            application/x-ndjson:
              schema:
                type: object
                required: [index, name, status]
                properties:
                  index: {type: integer, description: "The position in the request, from 0."}
                  name: {type: string}
                  status: {type: integer, description: The status that a PUT would return.}
                  tunnel: {$ref: "#/components/schemas/Tunnel"}
                  error: {$ref: "#/components/schemas/Error"}
        default: {$ref: "#/components/responses/Error"}

  /v1/reoptimize:
    post:
      operationId: reoptimizeTunnels
      summary: Start one pass that moves this head-end's tunnels to better paths
      responses:
        "204": {description: The pass has started.}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/links:
    get:
      operationId: listLinks
      summary: The link directions that this router owns, read from its ledger
      parameters:
        - name: reservations
          in: query
          description: With false, each list of reservations is empty.
          schema: {type: boolean, default: true}
      responses:
        "200":
          description: Every configured link.
          content:
            application/json:
              schema:
                type: object
                required: [links]
                properties:
                  links: {type: array, items: {$ref: "#/components/schemas/Link"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/links/{name}/load:
    parameters:
      - $ref: "#/components/parameters/Name"
    put:
      operationId: setLoad
      summary: Set the background load (traffic outside the tunnels) of this router's direction
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [load_mbps]
              additionalProperties: false
              properties:
                load_mbps: {$ref: "#/components/schemas/Load"}
                expiry_ms: {$ref: "#/components/schemas/Expiry"}
      responses:
        "204": {description: The load is set.}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}

  /v1/loads:
    put:
      operationId: setLoads
      summary: Set the background load of several directions, all or none
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [loads]
              additionalProperties: false
              properties:
                expiry_ms: {$ref: "#/components/schemas/Expiry"}
                loads:
                  type: array
                  items:
                    type: object
                    required: [link, load_mbps]
                    additionalProperties: false
                    properties:
                      link: {$ref: "#/components/schemas/Name"}
                      load_mbps: {$ref: "#/components/schemas/Load"}
      responses:
        "204": {description: The loads are set. Other links keep theirs.}
        "404": {$ref: "#/components/responses/NotFound"}
        default: {$ref: "#/components/responses/Error"}

  /v1/links/{name}/emulation:
    parameters:
      - $ref: "#/components/parameters/Name"
    put:
      operationId: setEmulation
      summary: Set this end of an emulated link, where the configuration enables emulation
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [state]
              additionalProperties: false
              properties:
                state: {$ref: "#/components/schemas/EmulationState"}
      responses:
        "204": {description: The state is set. The header Pomona-Applied-Unix-Us says when.}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}

  /v1/emulation:
    put:
      operationId: setEmulations
      summary: Set this end of several emulated links in one step, all or none
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [links]
              additionalProperties: false
              properties:
                links:
                  type: array
                  items:
                    type: object
                    required: [link, state]
                    additionalProperties: false
                    properties:
                      link: {$ref: "#/components/schemas/Name"}
                      state: {$ref: "#/components/schemas/EmulationState"}
                at_unix_us:
                  type: integer
                  description: Sets the states at this time, which must be within the next 60 s.
      responses:
        "204": {description: The states are set or scheduled. The header Pomona-Applied-Unix-Us says for when.}
        "404": {$ref: "#/components/responses/NotFound"}
        "409": {$ref: "#/components/responses/Refused"}
        default: {$ref: "#/components/responses/Error"}

  /v1/drains:
    get:
      operationId: listDrains
      summary: The drains that this router has saved
      parameters:
        - {name: details, in: query, description: "Adds who has saved each drain, when and why.", schema: {type: boolean, default: false}}
      responses:
        "200":
          description: Every drain.
          content:
            application/json:
              schema:
                type: object
                required: [drains]
                properties:
                  drains: {type: array, items: {$ref: "#/components/schemas/Drain"}}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/drains/{kind}/{name}:
    parameters:
      - {name: kind, in: path, required: true, schema: {$ref: "#/components/schemas/DrainKind"}}
      - $ref: "#/components/parameters/Name"
    put:
      operationId: setDrain
      summary: Drain this router, one of its links, or its links in an SRLG
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/DrainRequest"}
      responses:
        "204": {description: The drain is saved. Tunnels move afterwards.}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: clearDrain
      summary: Clear one drain; others that cover the same links stay
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/DrainRequest"}
      responses:
        "204": {description: The drain is no longer saved.}
        "404": {$ref: "#/components/responses/NotFound"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/outages:
    get:
      operationId: listOutages
      summary: The outages that overlap a time, the latest end first
      parameters:
        - $ref: "#/components/parameters/RecordsFrom"
        - $ref: "#/components/parameters/RecordsTo"
        - $ref: "#/components/parameters/RecordsName"
        - $ref: "#/components/parameters/RecordsCustomer"
        - $ref: "#/components/parameters/RecordsLink"
        - $ref: "#/components/parameters/RecordsSrlg"
        - $ref: "#/components/parameters/RecordsLimit"
        - {name: cursor, in: query, description: The next_cursor of the previous page., schema: {type: string}}
      responses:
        "200":
          description: The records of this router.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/OutagePage"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/availability:
    get:
      operationId: getAvailability
      summary: The downtime and the unknown time of each tunnel and customer
      parameters:
        - $ref: "#/components/parameters/RecordsFrom"
        - $ref: "#/components/parameters/RecordsTo"
        - $ref: "#/components/parameters/RecordsName"
        - $ref: "#/components/parameters/RecordsCustomer"
        - $ref: "#/components/parameters/RecordsLink"
        - $ref: "#/components/parameters/RecordsSrlg"
      responses:
        "200":
          description: The records of this router.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AvailabilityReport"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/changes:
    get:
      operationId: listChanges
      summary: Who has changed which tunnel or drain, oldest first
      parameters:
        - $ref: "#/components/parameters/RecordsFrom"
        - $ref: "#/components/parameters/RecordsTo"
        - $ref: "#/components/parameters/RecordsName"
        - $ref: "#/components/parameters/RecordsCustomer"
        - $ref: "#/components/parameters/RecordsLimit"
      responses:
        "200":
          description: The records of this router.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ChangeList"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/database:
    get:
      operationId: getDatabase
      summary: The records of reachable routers, and the usable link directions among them
      parameters:
        - name: origin
          in: query
          description: Only what this router advertises. The digest still covers the whole database.
          schema: {$ref: "#/components/schemas/Name"}
      responses:
        "200":
          description: One consistent snapshot.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Database"}
        default: {$ref: "#/components/responses/Error"}

  /v1/routes:
    get:
      operationId: listRoutes
      summary: Equal-cost shortest-path routes to every reachable router
      parameters:
        - name: destination
          in: query
          description: Only the route to this router. The list is empty if it is unreachable.
          schema: {$ref: "#/components/schemas/Name"}
      responses:
        "200":
          description: The routes.
          content:
            application/json:
              schema:
                type: object
                required: [routes]
                properties:
                  routes: {type: array, items: {$ref: "#/components/schemas/Route"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/forwarding:
    get:
      operationId: getForwardingTable
      summary: The forwarding table. From the first call on, its changes are events
      responses:
        "200":
          description: The table.
          content:
            application/json:
              schema:
                type: object
                required: [boot_id, version, last_number, entries]
                properties:
                  boot_id: {$ref: "#/components/schemas/Hex"}
                  version: {type: integer, description: Counts the changes of this boot.}
                  last_number: {type: integer, description: The events after this number have every later change.}
                  entries: {type: array, items: {$ref: "#/components/schemas/ForwardingEntry"}}
        default: {$ref: "#/components/responses/Error"}

  /v1/forwarding/acknowledgment:
    put:
      operationId: acknowledgeForwarding
      summary: Report that the switch has every change of the table up to a version
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [boot_id, version]
              additionalProperties: false
              properties:
                boot_id: {$ref: "#/components/schemas/Hex"}
                version: {type: integer, minimum: 0}
      responses:
        "204": {description: The setups that waited for this version go on.}
        "409": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}

  /v1/forwarding/switch:
    put:
      operationId: reportSwitch
      summary: Report that the switch equals the table, or why it may not. The router then expects a report every 5 s
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [boot_id]
              additionalProperties: false
              properties:
                boot_id: {$ref: "#/components/schemas/Hex"}
                error: {type: string, maxLength: 1024, description: Empty or absent after a verification.}
                links: {type: array, items: {type: string}, description: "The links with a working port. A tunnel that arrives on another is an error."}
      responses:
        "204": {description: The status shows the report.}
        "409": {$ref: "#/components/responses/Error"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: removeSwitch
      summary: Stop expecting reports, after the forwarder was stopped for good
      responses:
        "204": {description: The router has no switch until the next report.}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      summary: Readiness, digests, replicas and counters
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Status"}
        default: {$ref: "#/components/responses/Error"}

  /v1/ping:
    get:
      operationId: ping
      summary: Check the connection and the token
      responses:
        "204": {description: The token is valid.}
        default: {$ref: "#/components/responses/Error"}

  /v1/events:
    get:
      operationId: listEvents
      summary: Numbered state changes from a bounded buffer
      parameters:
        - name: after
          in: query
          description: Only events with a larger number. A number beyond the newest event means "from now on".
          schema: {type: integer, minimum: 0, default: 0}
        - name: boot_id
          in: query
          description: The boot to which `after` refers. After a restart the page starts at 1, and missed_count is not 0.
          schema: {$ref: "#/components/schemas/Hex"}
        - name: kind
          in: query
          explode: false
          schema: {type: array, items: {$ref: "#/components/schemas/EventKind"}}
        - name: follow
          in: query
          description: Keep the response open, and send one page on each line, and an empty one after 10 s of silence.
          schema: {type: boolean, default: false}
        - name: batch_ms
          in: query
          description: With follow, how long the router collects events before it sends a page.
          schema: {type: integer, minimum: 0, maximum: 60000, default: 0}
      responses:
        "200":
          description: One page, or with follow an endless stream of pages.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/EventPage"}
            application/x-ndjson:
              schema: {$ref: "#/components/schemas/EventPage"}
        default: {$ref: "#/components/responses/Error"}

  /v1/reload:
    post:
      operationId: reloadConfiguration
      summary: Read the configuration file again, as on SIGHUP, and return the verdict
      description: An invalid file gets 400. After any refusal, only the keys, tokens and certificate have changed, and tunnels that moved for it return if they can.
      responses:
        "204": {description: The configuration is applied.}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/restart:
    post:
      operationId: restartRouter
      summary: Restart with the program and the configuration on the disk, and interrupt no tunnel
      description: A program or file that cannot take over gets 409. The status shows how the restart ends.
      responses:
        "204": {description: The restart has begun.}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /v1/recover:
    post:
      operationId: recoverRequestLog
      summary: Become ready without the replica quorum, from the newest state within reach
      description: Acknowledged requests that only the missing replicas hold are lost. A ready router only stops waiting for witnesses.
      requestBody: &dataLossConsent
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [accept_data_loss]
              additionalProperties: false
              properties:
                accept_data_loss: {const: true}
      responses:
        "204": {description: "The recovery has started, or the router was ready."}
        default: {$ref: "#/components/responses/Error"}

  /v1/logs/{name}/erase:
    parameters: [{$ref: "#/components/parameters/Name"}]
    post:
      operationId: eraseLogCopy
      summary: Erase this replica's copy of a retired router's saved requests
      requestBody: *dataLossConsent
      responses:
        "204": {description: The router holds none of them.}
        "409": {$ref: "#/components/responses/Refused"}
        "503": {$ref: "#/components/responses/Unavailable"}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      responses:
        "200":
          description: The text format, version 0.0.4.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token: {type: http, scheme: bearer}

  parameters:
    Name: {name: name, in: path, required: true, schema: {$ref: "#/components/schemas/Name"}}
    RecordsFrom: {name: from_unix_us, in: query, schema: {type: integer, format: int64, minimum: 0}}
    RecordsTo: {name: to_unix_us, in: query, description: It is excluded., schema: {type: integer, format: int64, minimum: 0}}
    RecordsName: {name: name, in: query, description: Only this tunnel., schema: {$ref: "#/components/schemas/Name"}}
    RecordsCustomer: {name: customer, in: query, description: Matches in any case of the letters A to Z., schema: {type: string}}
    RecordsLink: {name: link, in: query, description: Only the outages that this link's failure caused., schema: {type: string}}
    RecordsSrlg: {name: srlg, in: query, description: The same for any link of this SRLG., schema: {type: string}}
    RecordsLimit:
      name: limit
      in: query
      description: Only this many of the latest. Without it, or with 0, a response has 10000 outages or all changes.
      schema: {type: integer, minimum: 0, maximum: 10000}
    FromBackup:
      name: Pomona-From-Backup
      in: header
      description: Availability reports count the creation of a tunnel as its restore from a backup.
      schema: {const: "true"}
    IfMatch:
      name: If-Match
      in: header
      description: The revision that the tunnel must have, with or without the quotes of its ETag; * is any.
      schema: {type: string, pattern: '^("[0-9]+"|[0-9]+|\*)$'}

  responses:
    Tunnel:
      description: The tunnel.
      headers:
        ETag: {description: "The revision, in quotes.", schema: {type: string}}
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Tunnel"}
    Error:
      description: An invalid request (400), a missing token (401), a read-only token (403), another router's name (421), or a limit (413, 431, 503).
      content: &error-content
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: {$ref: "#/components/schemas/Error"}
    NotFound:
      description: This router has no such tunnel, link or SRLG.
      content: *error-content
    Refused:
      description: The request cannot be met, and changed nothing.
      content: *error-content
    RevisionMismatch:
      description: The tunnel does not meet the precondition, and is unchanged.
      content: *error-content
    Unavailable:
      description: With Retry-After the request has not started; otherwise its outcome is unknown. It is safe to repeat, except for a switchTunnel of unknown outcome.
      headers:
        Retry-After: {description: In seconds., schema: {type: integer}}
      content: *error-content

  schemas:
    Name: {type: string, pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$"}
    Restore:
      description: >-
        Marks the write as a restore from a backup. It is saved even if it does not fit, and the tunnel is then
        down with its reason.
      type: object
      additionalProperties: false
      properties:
        path: {type: array, maxItems: 255, items: {type: string}, description: The links to try first.}
        standby_path: {type: array, maxItems: 255, items: {type: string}, description: The same for the standby path.}
        moves_unchanged: {type: boolean, description: Moves a tunnel that is saved with the same fields to path.}
        hold_down: {type: boolean, description: Saves the tunnel and keeps it down for 10 s. With path it does so for 4 s.}
        hold_down_standby: {type: boolean, description: The same for only the standby path and standby_path.}
        requires_free_path: {type: boolean, description: The write preempts nothing and is refused if it does not fit.}
    Names: {type: array, items: {$ref: "#/components/schemas/Name"}}
    NameList: {type: array, items: {$ref: "#/components/schemas/Name"}, maxItems: 64}
    Hex: {type: string, pattern: "^[0-9a-f]{16}$"}
    UnixTime: {type: integer, description: Wall-clock microseconds.}
    State: {enum: [up, down]}
    Priority: {type: integer, minimum: 0, maximum: 7, description: 0 is the highest. A PUT without it means 7.}
    Load: {type: integer, minimum: 0, maximum: 1000000000}
    Expiry:
      type: [integer, "null"]
      minimum: 1
      maximum: 31536000000
      description: After this time the loads return to 0. Without it they stay until the next call.
    EmulationState:
      enum: [up, signal, silent]
      description: signal is a loss of signal. silent drops everything that this end sends.
    DrainKind: {enum: [link, router, srlg]}
    EventKind: {enum: [tunnel, ledger, adjacency, congestion, alarm, forwarding]}
    ReasonCode:
      enum: [unreachable, exceeds_capacity, insufficient_bandwidth, admin_group, excluded_srlg, max_delay,
             max_hops, explicit_hop, diversity, drained, congested, link_down, preempted, setup_timeout, invalid_saved_tunnel, starting, held_down,
             unconfirmed]
    Cause:
      enum: [request, start, link_failure, preemption, restoration, congestion, drain, capacity_change,
             reoptimization, diversity, constraint_violation, unconfirmed, standby, switchover]

    Reason:
      type: [object, "null"]
      required: [code, message, blocking_links]
      properties:
        code: {$ref: "#/components/schemas/ReasonCode"}
        message: {type: string}
        blocking_links: {$ref: "#/components/schemas/BlockingLinks"}

    TunnelFields:
      type: object
      properties:
        tail_end: {$ref: "#/components/schemas/Name"}
        bandwidth_mbps: {type: integer, minimum: 1, maximum: 1000000000}
        priority: {$ref: "#/components/schemas/Priority"}
        max_delay_us: {type: [integer, "null"], minimum: 0, maximum: 3600000000}
        max_hops: {type: [integer, "null"], minimum: 1, maximum: 255}
        include_admin_groups:
          $ref: "#/components/schemas/NameList"
          description: Every link has at least one of these groups.
        exclude_admin_groups: {$ref: "#/components/schemas/NameList"}
        exclude_srlgs: {$ref: "#/components/schemas/NameList"}
        explicit_hops:
          type: array
          maxItems: 64
          description: Routers to visit in order.
          items:
            type: object
            required: [router]
            additionalProperties: false
            properties:
              router: {$ref: "#/components/schemas/Name"}
              strict: {type: boolean, description: "The router is a neighbor of the previous hop. Default: true."}
        prefixes:
          type: array
          maxItems: 64
          items: {type: string, examples: [192.0.2.0/24]}
          description: The IPv4 destinations that the head-end sends into the tunnel, each a network address with its length.
        diverse_from:
          type: string
          description: A tunnel of the same head-end with which to share no link and no SRLG, or empty.
        diversity:
          enum: [link, node]
          description: "node: also share no transit router with the tunnel in diverse_from. Default: link, which avoids them if it can."
        protection:
          enum: [none, standby]
          description: "standby: reserve a second path that shares no link, SRLG or transit router. Default: none."
        description: {type: string, description: Free text of at most 1024 bytes.}
        customer: {type: string, description: "Free text of at most 256 bytes, by which lists and reports filter."}

    TunnelRequest:
      allOf:
        - $ref: "#/components/schemas/TunnelFields"
        - type: object
          required: [tail_end, bandwidth_mbps]
          properties:
            restore:
              description: Permits drained links as a last resort, as in a restore. A preview ignores the path.
              allOf:
                - $ref: "#/components/schemas/Restore"
            partner:
              description: Assumed to be saved first, as the tunnel that diverse_from names.
              allOf:
                - $ref: "#/components/schemas/TunnelFields"
              required: [tail_end, bandwidth_mbps]
              unevaluatedProperties: false
      unevaluatedProperties: false

    Tunnel:
      type: object
      allOf: [{$ref: "#/components/schemas/TunnelFields"}]
      required: [name, head_end, tail_end, bandwidth_mbps, priority, revision, state, path, last_path,
                 path_delay_us, path_changed_unix_us, reason, history]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        head_end: {$ref: "#/components/schemas/Name"}
        revision: {type: integer}
        state: {$ref: "#/components/schemas/State"}
        path: {$ref: "#/components/schemas/Names", description: Link names; empty while the tunnel is down.}
        last_path: {$ref: "#/components/schemas/Names", description: "While down, the path that it had last."}
        path_delay_us: {type: integer}
        path_changed_unix_us: {$ref: "#/components/schemas/UnixTime"}
        reason: {$ref: "#/components/schemas/Reason", description: Why the tunnel is down.}
        standby_path: {$ref: "#/components/schemas/Names", description: Empty unless it can take over at once.}
        standby_delay_us: {type: integer}
        standby_reason: {$ref: "#/components/schemas/Reason", description: Why a protected tunnel that is up has no standby path.}
        achieved_diversity: {enum: [link, node, null], description: "From the tunnel in diverse_from, while both are up. Standby paths count."}
        history:
          type: array
          description: Oldest first, and bounded. Lists leave it empty.
          items:
            type: object
            required: [time_unix_us, state, cause, message]
            properties:
              time_unix_us: {$ref: "#/components/schemas/UnixTime"}
              state: {$ref: "#/components/schemas/State"}
              cause: {$ref: "#/components/schemas/Cause"}
              message: {type: string}
        victims:
          $ref: "#/components/schemas/TunnelNames"
          description: In the response to a write, the tunnels that it preempted.
        unlisted_victim_count:
          type: integer
          minimum: 0
          description: Further victims, whose names a slow link had not delivered 1 s before the write's timeout.

    TunnelNames:
      type: array
      items: {$ref: "#/components/schemas/TunnelName"}

    TunnelName:
      type: object
      required: [head_end, name]
      properties:
        head_end: {$ref: "#/components/schemas/Name"}
        name: {$ref: "#/components/schemas/Name"}

    BlockingLinks:
      type: array
      description: Link directions that a path would need, each with the constraint that excludes it.
      items:
        type: object
        required: [link, from, constraint, requested_mbps, available_mbps]
        properties:
          link: {$ref: "#/components/schemas/Name"}
          from: {$ref: "#/components/schemas/Name"}
          constraint: {$ref: "#/components/schemas/ReasonCode"}
          requested_mbps: {type: integer}
          available_mbps: {type: integer}

    Error:
      type: object
      required: [code, message]
      properties:
        code:
          anyOf:
            - $ref: "#/components/schemas/ReasonCode"
            - enum: [invalid_request, unauthorized, forbidden, not_found, unknown_endpoint, method_not_allowed,
                     refused, limit_exceeded, revision_mismatch, body_too_large, wrong_router, header_too_large,
                     too_many_connections, overloaded, not_ready, timeout, storage_failure]
        message: {type: string}
        blocking_links: {$ref: "#/components/schemas/BlockingLinks"}
        blocking_tunnels:
          $ref: "#/components/schemas/TunnelNames"
          description: After a reload that lowers a capacity, the tunnels that could not move.

    Link:
      type: object
      required: [name, neighbor, state, capacity_mbps, reservable_mbps, reserved_mbps, peak_reserved_mbps,
                 load_mbps, congested, drained, srlgs, admin_groups, metric, delay_us, reservations]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        neighbor: {$ref: "#/components/schemas/Name"}
        state: {$ref: "#/components/schemas/State"}
        capacity_mbps: {type: integer}
        reservable_mbps: {type: integer}
        reserved_mbps: {type: integer}
        peak_reserved_mbps: {type: integer}
        load_mbps: {type: integer}
        congested: {type: boolean}
        drained: {type: boolean}
        srlgs: {$ref: "#/components/schemas/Names"}
        admin_groups: {$ref: "#/components/schemas/Names"}
        metric: {type: integer}
        delay_us: {type: integer}
        unstable: {type: boolean, description: "The link keeps failing, so optional moves avoid it."}
        measured_delay_us: {type: integer, description: "Present while it is so far above `delay_us` that paths count it instead."}
        keepalive_interval_ms: {type: integer, description: "Present if the link's configuration sets it."}
        hold_time_ms: {type: integer, description: "Present if the link's configuration sets it."}
        load_age_us: {type: integer, description: "The time since the load feed's last sample. Absent if it has sent none."}
        claims:
          $ref: "#/components/schemas/Reservations"
          description: The setups that are preempting tunnels here, and hold no reservation yet. Absent if there are none.
        reservations: {$ref: "#/components/schemas/Reservations"}

    Reservations:
      type: array
      items:
        type: object
        required: [head_end, tunnel, bandwidth_mbps, priority]
        properties:
          head_end: {$ref: "#/components/schemas/Name"}
          tunnel: {$ref: "#/components/schemas/Name"}
          bandwidth_mbps: {type: integer}
          priority: {$ref: "#/components/schemas/Priority"}

    Drain:
      type: object
      required: [kind, name]
      properties:
        kind: {$ref: "#/components/schemas/DrainKind"}
        name: {$ref: "#/components/schemas/Name"}
        time_unix_us: {type: [integer, "null"], format: int64, description: With details. Null for a drain of an earlier release.}
        user: {type: string}
        reason: {type: string}

    DrainRequest:
      type: object
      additionalProperties: false
      properties:
        reason: {type: string, description: Free text of at most 1024 bytes.}

    OutagePage:
      type: object
      required: [outages, next_cursor, unknown_periods, has_tunnel]
      properties:
        outages:
          type: array
          items:
            type: object
            required: [id, head_end, name, customer, bandwidth_mbps, start_unix_us, end_unix_us, cause, links, srlgs, message]
            properties:
              id: {type: integer, format: int64, description: An outage that ends between two pages is on both with this ID.}
              head_end: {type: string}
              name: {type: string}
              customer: {type: string}
              bandwidth_mbps: {type: integer}
              start_unix_us: {type: integer, format: int64}
              end_unix_us: {type: [integer, "null"], format: int64, description: Null while it lasts.}
              cause: {type: string, examples: [link_failure, head_end_down, preemption, unconfirmed, request]}
              links: {type: array, items: {type: string}, description: The links of the path that failed.}
              srlgs: {type: array, items: {type: string}}
              routers: {type: array, items: {type: string}, description: The routers of the path that failed.}
              message: {type: string}
              ends_with_deletion: {type: boolean, description: The tunnel was deleted while it was down.}
        next_cursor: {type: string, description: Empty on the last page.}
        unknown_periods:
          type: array
          description: When a selected tunnel may have existed without a record.
          items:
            type: object
            required: [start_unix_us, end_unix_us]
            properties:
              start_unix_us: {type: integer, format: int64}
              end_unix_us: {type: integer, format: int64}
        unknown_tunnel_periods:
          type: array
          description: When one selected tunnel was neither known to be up nor to be down. Only the first page has them, and at most `limit` of the latest.
          items:
            type: object
            required: [name, start_unix_us, end_unix_us]
            properties:
              name: {type: string}
              start_unix_us: {type: integer, format: int64}
              end_unix_us: {type: integer, format: int64}
        has_tunnel: {type: boolean, description: "Whether any tunnel, past or present, has the name and the customer."}
        former_neighbors: {$ref: "#/components/schemas/FormerNeighbors"}

    FormerNeighbors:
      type: array
      description: The routers whose last link to this one was removed after `from_unix_us`. A retired one has taken its records along.
      items:
        type: object
        required: [router, removal_time_unix_us]
        properties:
          router: {type: string}
          removal_time_unix_us: {type: integer, format: int64}

    AvailabilityReport:
      type: object
      required: [tunnels, complete_since_unix_us]
      properties:
        tunnels:
          type: array
          items:
            type: object
            required: [head_end, name, customer, service_us, downtime_us, unknown_us, outage_count, longest_outage_us, deleted]
            properties:
              head_end: {type: string}
              name: {type: string}
              customer: {type: string}
              service_us: {type: integer, format: int64, description: For how long the tunnel existed with this customer.}
              downtime_us: {type: integer, format: int64}
              unknown_us: {type: integer, format: int64}
              outage_count: {type: integer}
              longest_outage_us: {type: integer, format: int64}
              deleted: {type: boolean}
        complete_since_unix_us: {type: integer, format: int64, description: A tunnel that was deleted earlier has left no record.}
        former_neighbors: {$ref: "#/components/schemas/FormerNeighbors"}
        unlisted_service_ms: {type: integer, format: int64, description: "With `link` or `srlg`, the sum for the tunnels without such an outage."}
        unlisted_unknown_ms: {type: integer, format: int64}

    ChangeList:
      type: object
      required: [changes, complete_since_unix_us]
      properties:
        changes:
          type: array
          items:
            type: object
            required: [time_unix_us, user, head_end, action, name, before, after, reason]
            properties:
              time_unix_us: {type: integer, format: int64}
              user: {type: string, description: The name of the token.}
              head_end: {type: string, description: The router that has saved the change.}
              action: {type: string, enum: [create, update, delete, drain, undrain]}
              name: {type: string, description: "Of the tunnel, or of the drained element."}
              kind: {$ref: "#/components/schemas/DrainKind"}
              before: {anyOf: [{$ref: "#/components/schemas/TunnelFields"}, {type: "null"}]}
              after: {anyOf: [{$ref: "#/components/schemas/TunnelFields"}, {type: "null"}]}
              reason: {type: string}
        complete_since_unix_us: {type: [integer, "null"], format: int64, description: Set if the size limit has dropped changes of the queried time.}

    Database:
      type: object
      required: [digest, records, links]
      properties:
        digest: {$ref: "#/components/schemas/Hex"}
        records:
          type: array
          items:
            type: object
            required: [origin, kind, incarnation, sequence, content_hash]
            properties:
              origin: {$ref: "#/components/schemas/Name"}
              kind: {enum: [topology, bandwidth]}
              incarnation: {type: integer}
              sequence: {type: integer}
              content_hash: {$ref: "#/components/schemas/Hex"}
        links:
          type: array
          items:
            type: object
            required: [name, from, to, metric, delay_us, capacity_mbps, reservable_mbps, unreserved_mbps,
                       load_mbps, drained, srlgs, admin_groups]
            properties:
              name: {$ref: "#/components/schemas/Name"}
              from: {$ref: "#/components/schemas/Name"}
              to: {$ref: "#/components/schemas/Name"}
              metric: {type: integer}
              delay_us: {type: integer}
              capacity_mbps: {type: integer}
              reservable_mbps: {type: integer}
              unreserved_mbps:
                type: array
                description: What a tunnel of each priority could reserve, with preemption.
                minItems: 8
                maxItems: 8
                items: {type: integer}
              load_mbps: {type: integer}
              drained: {type: boolean}
              srlgs: {$ref: "#/components/schemas/Names"}
              admin_groups: {$ref: "#/components/schemas/Names"}

    Route:
      type: object
      required: [destination, metric, next_hops]
      properties:
        destination: {$ref: "#/components/schemas/Name"}
        metric: {type: integer}
        next_hops:
          type: array
          items:
            type: object
            required: [link, router]
            properties:
              link: {$ref: "#/components/schemas/Name"}
              router: {$ref: "#/components/schemas/Name"}

    Status:
      type: object
      required: [name, version, boot_id, ready, not_ready_reason, database_digest, topology_digest,
                 routes_changed_unix_us, database_changed_unix_us, link_count, up_link_count,
                 reachable_router_count, up_tunnel_count, down_tunnel_count, has_unadvertised_changes,
                 has_pending_work, replicas, drains, counters]
      properties:
        name: {$ref: "#/components/schemas/Name"}
        version: {type: string}
        boot_id: {$ref: "#/components/schemas/Hex"}
        ready: {type: boolean, description: The router accepts tunnel writes.}
        not_ready_reason: {type: string}
        database_digest: {$ref: "#/components/schemas/Hex"}
        topology_digest: {$ref: "#/components/schemas/Hex"}
        routes_changed_unix_us: {$ref: "#/components/schemas/UnixTime"}
        database_changed_unix_us: {$ref: "#/components/schemas/UnixTime"}
        link_count: {type: integer}
        up_link_count: {type: integer}
        reachable_router_count: {type: integer}
        up_tunnel_count: {type: integer}
        down_tunnel_count: {type: integer}
        missing_standby_count: {type: integer, description: Protected tunnels without a standby path.}
        has_unadvertised_changes: {type: boolean, description: An own record waits for its pacing timer.}
        configuration_error: {type: string, description: Why the last reload failed. Empty if the router runs its file.}
        api_certificate_expiry_unix_us: {$ref: "#/components/schemas/UnixTime"}
        api_certificate_digest: {type: string, description: Identifies the certificate chain that the API serves.}
        secret_counts:
          type: object
          description: How many values of network_key, admin_token and read_only_token the router accepts.
          additionalProperties: {type: integer}
        secrets_digest: {type: string, description: Of all those values together and the names of the admin tokens.}
        log_level: {type: string, enum: [debug, info, warning, error]}
        settings_digest:
          type: string
          description: Of network_id, tls_group, flooding, and the timers, limits and restoration switches that the router runs.
        peer_address_digest: {type: string, description: Of the addresses of the links and replicas that the router runs.}
        max_tunnels: {type: integer, description: The most tunnels that the router saves.}
        has_pending_work: {type: boolean, description: "A request, a setup or a scheduled move is unfinished."}
        has_pending_moves: {type: boolean, description: The part of that work that moves tunnels which are up.}
        restarting: {type: boolean, description: "The router prepares a restart, or its links have not resumed yet."}
        restart_error: {type: string, description: "Why the last restart was given up, or has returned to the previous program."}
        switch_error: {type: string, description: "Only with a switch: why it may differ from the forwarding table, or empty."}
        switch_verified_unix_us: {type: integer, description: When the forwarder last found the switch equal to the table.}
        replicas:
          type: array
          items:
            type: object
            required: [name, connected, caught_up, epoch, index]
            properties:
              name: {$ref: "#/components/schemas/Name"}
              connected: {type: boolean}
              caught_up: {type: boolean, description: "The replica responds, and its disk has every write that is older than 1 s."}
              epoch: {type: integer}
              index: {type: integer}
              failure: {type: string, description: "Why the replica cannot acknowledge a write, or empty."}
              lacks_outages: {type: boolean, description: "Its copy of the outage records keeps failing, or a large first one is still on its way."}
        drains: {type: array, items: {$ref: "#/components/schemas/Drain"}}
        counters:
          type: object
          description: Totals since the router's start.
          additionalProperties: {type: integer}

    ForwardingEntry:
      type: object
      required: [action, head_end, tunnel, prefixes, in_label, out_link, out_label]
      properties:
        action: {enum: [push, swap, pop, drop]}
        head_end: {$ref: "#/components/schemas/Name"}
        tunnel: {$ref: "#/components/schemas/Name"}
        prefixes: {type: array, items: {type: string}, description: Of push and drop.}
        in_label: {type: integer, description: Of swap and pop; otherwise 0.}
        out_link: {type: string, description: Of push and swap; otherwise empty.}
        out_label: {type: integer, description: Of push and swap; otherwise 0.}
        unconfirmed: {type: boolean, description: "Of push with prefixes: a tunnel that is up takes those that it has too."}

    EventPage:
      type: object
      required: [boot_id, events, missed_count, last_number]
      properties:
        boot_id: {$ref: "#/components/schemas/Hex", description: Numbers start again at 1 when it changes.}
        events: {type: array, items: {$ref: "#/components/schemas/Event"}}
        missed_count: {type: integer, description: Events of any kind that the buffer had already dropped. A restart since boot_id adds 1.}
        last_number: {type: integer, description: The value of `after` for the next call.}

    Event:
      type: object
      required: [number, time_unix_us, kind]
      properties:
        number: {type: integer}
        time_unix_us: {$ref: "#/components/schemas/UnixTime"}
        kind: {$ref: "#/components/schemas/EventKind"}
      oneOf:
        - description: The state, path, bandwidth or revision of a tunnel of this head-end changed.
          required: [name, state, cause, bandwidth_mbps, priority, revision, path, setup]
          properties:
            kind: {const: tunnel}
            name: {$ref: "#/components/schemas/Name"}
            state: {enum: [up, down, deleted]}
            cause: {$ref: "#/components/schemas/Cause"}
            bandwidth_mbps: {type: integer}
            priority: {$ref: "#/components/schemas/Priority"}
            revision: {type: integer}
            path: {$ref: "#/components/schemas/Names"}
            standby_path: {$ref: "#/components/schemas/Names"}
            preemptor: {$ref: "#/components/schemas/TunnelName"}
            setup:
              type: object
              description: How the setup that brought the tunnel up spent its time.
              properties:
                queueing_us: {type: integer}
                retrying_us: {type: integer}
                signaling_us: {type: integer}
                attempt_count: {type: integer}
                search_count: {type: integer}
                detour_count: {type: integer}
                used_plan: {type: boolean}
                gives_way: {type: boolean, description: "The move frees bandwidth for another tunnel, and need not shorten the path."}
        - description: A reservation on an own link direction changed. The identifiers are hashes of the names.
          required: [link_id, tunnel_id, bandwidth_mbps, reserved_mbps, reservable_mbps]
          properties:
            kind: {const: ledger}
            link_id: {$ref: "#/components/schemas/Hex"}
            tunnel_id: {$ref: "#/components/schemas/Hex"}
            bandwidth_mbps: {type: integer, description: The reservation after the change; 0 once released.}
            reserved_mbps: {type: integer}
            reservable_mbps: {type: integer}
            claimed_mbps: {type: integer, description: Unreserved bandwidth that pending preemptions hold.}
        - required: [link, state, message]
          properties:
            kind: {const: adjacency}
            link: {$ref: "#/components/schemas/Name"}
            state: {$ref: "#/components/schemas/State"}
            message: {type: string}
        - required: [link, excess_mbps]
          properties:
            kind: {const: congestion}
            link: {$ref: "#/components/schemas/Name"}
            excess_mbps: {type: integer, description: 0 once the direction is no longer congested.}
        - required: [code, message]
          properties:
            kind: {const: alarm}
            code: {type: string}
            message: {type: string}
        - description: The entry with this in_label, or of this tunnel if that is 0, was added, replaced or removed.
          required: [version, removed, entry]
          properties:
            kind: {const: forwarding}
            version: {type: integer, description: Of the table after the change.}
            removed: {type: boolean}
            entry: {$ref: "#/components/schemas/ForwardingEntry"}
