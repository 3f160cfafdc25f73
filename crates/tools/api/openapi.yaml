openapi: 3.1.0
info:
  title: Wrenfield Ingest
  version: "1"
  description: |
    Any server answers for the whole group. Callers show a certificate from the group's root: a reader's may `GET`, and ask for the status
    of commands. An admin's may do everything but send commands, which only a sender's may. A scraper's may get `/metrics` and `/v1/health`. An enroller's may look vehicles up and
    register them. A workshop's may look them up and replace their trackers, and a gateway's may look them up and
    save batches. A revoked one is answered with 403, except at `POST /v1/credentials`, which takes only what the root has signed.
    A reader, gateway or admin may keep 2,048 connections to a server,
    and any other 16. One more gets 503.
    A certificate from an issuer is sent with the issuer's own. Every call leaves a line in the server's audit log.
    Server N's own certificate is for its advertised host, and for the names `N.server.wrenfield` and
    `server.wrenfield`, and may get `/v1/health` and `/v1/status` from any server.

    Any caller's certificate may expire, and is then refused by TLS, or with 403 on an open connection. A reader's or a workshop's may
    also be held to some regions or vehicles. Such a reader may get only `/v1/vehicles`, `/v1/vehicles/{name}`, a session and
    its reports, the feed, `/v1/directory`, `/v1/health` and this file. Pages and look-ups leave other vehicles out, so a page
    may be empty with more to come. Another vehicle's session, or a cursor for a shard with none of its own, gets 403.

    Every integer has a `format`. The few that are `uint64` are random, and may be too large for a signed number or a double. So may
    ids in the answers that are for diagnosis, such as the directory's `group`.

    Times are milliseconds since 1970. Status 503 means that the same call is worth making again, here or at another
    server, after the time in `Retry-After`. Reads that exceed the group's capacity get it too. A caller may say in a
    `Wrenfield-Timeout-Ms` header how long it will wait, and a read is then dropped after that.
    Every command is safe to repeat with the same body, and is done when its `waiting_for` is empty.

    `revoke`, `erase` and `replaceKey` act at once. But if the shard has a store, they are done only when that has the change,
    so that it would survive a return to snapshots. If it has none, they are done when all of its voters have the change,
    so that it would survive an unsafe recovery. They wait up to 3 s for that, or not at all with `Prefer: wait=0`.
    After that they give 503 with the refusal `NotBackedUp`, which means that the change is in force but not yet safe.
  license: { name: Apache 2.0, identifier: Apache-2.0 }
security: [{ certificate: [] }]

paths:
  /v1/vehicles:
    get:
      operationId: listVehicles
      summary: Every vehicle that has been registered or has connected, and if you like its latest report
      description: |
        Call it with no cursor, and then with each cursor in each answer's `next`, in parallel if you like, until there are none
        left. That gives every vehicle once, through any split. Each counts all its reports that were acknowledged before its
        page was asked for. A page has at most 1,024 vehicles and about 256 KiB of payloads, and may be empty with more to come.

        With `Accept: application/x-ndjson` the server follows the cursors itself, and streams one vehicle a line. The stream is
        broken off, never ended cleanly, if a shard fails part of the way through. HTTP/1.0 cannot show that, and gets 505.
      parameters:
        - { name: cursor, in: query, schema: { type: string, description: "Opaque, safe in a URL, and good on any server." } }
        - { name: without_given_up, in: query, description: "Leave out the shards that an unsafe recovery has given up. Their pages are refused.", schema: { type: boolean, default: false } }
        - { name: latest, in: query, description: "Give each vehicle's latest report.", schema: { type: boolean, default: false } }
      responses:
        "200":
          description: The vehicles.
          content:
            application/json:
              schema:
                type: object
                required: [vehicles, next]
                properties:
                  vehicles: { type: array, items: { $ref: "#/components/schemas/Vehicle" } }
                  next: { type: array, items: { type: string } }
            application/x-ndjson: { schema: { $ref: "#/components/schemas/Vehicle" } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: registerVehicles
      summary: Tell the group of enrolled vehicles. From then on no other key opens their sessions
      description: |
        A name has one session in the whole group. The call is refused with 409 (`NameTaken`) if another vehicle has one of these
        names, or the low 48 bits of one of these sessions. To tell, it needs a shard under every prefix. A dry run says `HashTaken`
        if a vehicle of another name has those bits. The name then takes its next choice of id: the first with bit 24, bit 25 or both flipped.
      parameters:
        - { name: dry_run, in: query, description: "Register nothing, and only refuse if any vehicle has one of the names.", schema: { type: boolean } }
        - { name: check_blocks, in: query, description: "Register nothing, and only refuse, with `Blocked`, if any session was revoked before the group knew its vehicle.", schema: { type: boolean } }
        - { name: provisional, in: query, description: "None can have connected yet, so refuse with `NameTaken` if an unregistered vehicle has used one of the sessions. An enroller's call always does.", schema: { type: boolean } }
        - { name: over_revoked, in: query, description: "For an admin. Let them have names that revoked sessions have.", schema: { type: boolean } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              minItems: 1
              maxItems: 4096
              items:
                type: object
                required: [name, session, public_key]
                properties:
                  name: { type: string }
                  session: { $ref: "#/components/schemas/Session" }
                  public_key: { type: string, pattern: "^[0-9a-f]{64}$" }
      responses: { "200": { $ref: "#/components/responses/Progress" }, default: { $ref: "#/components/responses/Problem" } }

  /v1/vehicles/{name}:
    get:
      operationId: findVehicle
      summary: Find a vehicle's session by the name that it was enrolled under
      description: |
        A vehicle that has never been registered is matched by 48 bits of the name's hash alone. If several sessions answer to the
        name, the call is refused with 409, and `AmbiguousName` lists them.
      parameters: [{ name: name, in: path, required: true, schema: { type: string } }]
      responses:
        "200":
          description: "`null` if it has never connected, nor been registered."
          content:
            application/json:
              schema:
                type: [object, "null"]
                required: [session, registered]
                properties:
                  session: { $ref: "#/components/schemas/Session" }
                  registered: { type: boolean, description: "If false, only the hash has matched, so it may be a vehicle of another name." }
        default: { $ref: "#/components/responses/Problem" }

  /v1/sessions/{session}:
    get:
      operationId: summariseSession
      summary: How far a session has got, and when it was last heard
      parameters: [{ $ref: "#/components/parameters/session" }]
      responses:
        "200":
          description: "`null` if it has never connected, nor been registered or revoked."
          content:
            application/json:
              schema:
                type: [object, "null"]
                required: [reports, erased, name, last_heard, connected, revoked, supports, last_refusal]
                properties:
                  reports: { type: integer, format: int64, description: "How many it has saved, expired and erased ones included." }
                  erased: { type: integer, format: int64, description: How many of the first of those have been erased. }
                  name: { $ref: "#/components/schemas/Name" }
                  last_heard:
                    description: When its last saved packet came, to the second, and to which server.
                    type: [array, "null"]
                    prefixItems: [{ $ref: "#/components/schemas/Time" }, { type: integer, format: int32 }]
                  connected: { type: boolean, description: Whether any packet of it has been accepted. }
                  revoked: { type: boolean }
                  has_a_gateway: { type: boolean, description: "A gateway writes for it, so it has no key. Its gateway fetches its commands." }
                  key_replacements: { type: integer, format: int32, description: "How many times it has been given a new key, or its own again after a revocation. From 240 on, it means at least 240." }
                  perhaps_incomplete: { $ref: "#/components/schemas/PerhapsIncomplete" }
                  alarm: { $ref: "#/components/schemas/Alarm" }
                  unconfirmed_after_ms: { $ref: "#/components/schemas/UnconfirmedAfter" }
                  supports: { type: integer, format: int32, description: "The 16 bits that it declared with its latest ticket, or 0. Their meaning is the application's." }
                  last_welcome:
                    description: When a hello of it was last accepted, and at which server, as far as its shard's present leader remembers.
                    type: [array, "null"]
                    prefixItems: [{ $ref: "#/components/schemas/Time" }, { type: integer, format: int32 }]
                  last_idle_packet:
                    description: Likewise, its last packet that was accepted and had nothing to save.
                    type: [object, "null"]
                    required: [is_repeat, at, via]
                    properties:
                      is_repeat: { type: boolean, description: "Its reports had all been saved before. Otherwise it had none, like one that asks for commands." }
                      at: { $ref: "#/components/schemas/Time" }
                      via: { type: integer, format: int32 }
                  last_refusal:
                    description: As far as its shard's present leader remembers. If the session is not `revoked`, that reason is of a key which it no longer has.
                    type: [object, "null"]
                    properties:
                      why: { enum: [expired, superseded, revoked, gap, busy, over_quota, disk_full] }
                      at: { $ref: "#/components/schemas/Time" }
                      via: { type: integer, format: int32, description: The server that received it. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/sessions/{session}/reports:
    get:
      operationId: readSession
      summary: A session's reports, in order and with no gaps
      description: |
        Sees every report acknowledged before the call. The answer is one page, of at most 4,096 reports and about 256 KiB;
        ask for the next with `from`. With `Accept: application/x-ndjson` it is instead the whole range as a stream,
        which is broken off, never ended cleanly, if a shard fails part of the way through. HTTP/1.0 cannot show that, and gets 505.

        `since_ms` and `until_ms` narrow it to the shortest run that has every report dated between them. If dates have stepped
        back, that run may have others too. Give them again with each page.

        Those dates are of receipt. With `made=true` the answer has instead only the reports that were made between them, so it may
        have gaps. All that was received from `since_ms` on is read, and a page may be empty. Go on from `next` until there is none.
      parameters:
        - $ref: "#/components/parameters/session"
        - { name: from, in: query, description: Start at this sequence number. The first is 0., schema: { type: integer, format: int64, minimum: 0 } }
        - { name: last, in: query, description: "Start this many before the end. Not with `from`.", schema: { type: integer, format: int64, minimum: 0 } }
        - { name: until, in: query, description: Stop before this sequence number., schema: { type: integer, format: int64, minimum: 0 } }
        - { name: since_ms, in: query, description: "The earliest date. Not with `last`.", schema: { $ref: "#/components/schemas/Time" } }
        - { name: until_ms, in: query, description: "Stop before this date. Not with `last`.", schema: { $ref: "#/components/schemas/Time" } }
        - { name: made, in: query, description: "Have those dates go by `made_ms`, in the reports that have it.", schema: { type: boolean } }
        - { name: saved_by, in: query, description: "Leave out the reports that were saved after this group time, such as the `at` of an ending. Unlike a date, that never falls along a session.", schema: { type: integer, format: int64, minimum: 0 } }
        - { name: limit, in: query, description: The most reports in the answer., schema: { type: integer, format: int64, minimum: 1 } }
      responses:
        "200":
          description: The reports.
          headers:
            Wrenfield-Perhaps-Incomplete: { description: A stream has this in the place of `perhaps_incomplete`., schema: { const: "true" } }
            Wrenfield-Perhaps-Received-Later: { description: A stream has this in the place of `perhaps_received_later`., schema: { const: "true" } }
            Wrenfield-Follows-Loss-Ms: { description: A stream has this in the place of `follows_loss_ms`., schema: { type: integer, format: int64 } }
            Wrenfield-Unconfirmed-After-Ms: { description: A stream has this in the place of `unconfirmed_after_ms`., schema: { type: integer, format: int64 } }
          content:
            application/json:
              schema:
                type: object
                required: [reports, end]
                properties:
                  reports: { type: array, items: { $ref: "#/components/schemas/Report" } }
                  end: { type: integer, format: int64, description: "How many reports the session has saved or, if this page has reached the end of a span of times, the number of the first beyond it." }
                  perhaps_incomplete: { $ref: "#/components/schemas/PerhapsIncomplete" }
                  follows_loss_ms: &follows_loss { type: integer, format: int64, description: "The end of a lost span, if the read begins in the 30 days after a restore's, or has an end within 30 days of an unsafe recovery's. A query needs no such nearness while its vehicle has saved nothing since. If every clock was wrong then, some lost reports belong in the answer." }
                  unconfirmed_after_ms: { $ref: "#/components/schemas/UnconfirmedAfter" }
                  perhaps_received_later: { const: true, description: "No report was received between the dates, but some that came later were made between them, or may have been. Ask again with `made=true`." }
                  since_came_at: { type: array, items: { type: integer, format: int64 }, description: "Present if the group's clocks stepped back across `since_ms`. It has the number of the first report after each time that the clocks ran through that date or, if they never did, leapt over it. It may be 0 for a report that follows an erasure." }
                  next: { type: integer, format: int64, description: "With `made`, the next page's `from`. The last page has none." }
                  kept_from: { $ref: "#/components/schemas/KeptFrom" }
                  erased: &erased { const: true, description: Present if some of the reports asked for have been erased. }
            application/x-ndjson:
              schema:
                description: Each line is one of these.
                oneOf:
                  - $ref: "#/components/schemas/Report"
                  - { type: object, required: [kept_from], properties: { kept_from: { $ref: "#/components/schemas/KeptFrom" }, erased: *erased } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/feed:
    get:
      operationId: beginFeed
      summary: A starting cursor for each root shard
      description: |
        Follow each one by itself, in parallel if you like. They lead to every shard that a split has made. A site that
        is added later has roots of its own, so ask again now and then with the same `since_ms`, and follow any cursor
        that you have not been given before. Do not go by its place in the list, which has only the roots that your credentials reach.
        A server that may have missed such a site answers 503, so the list is never short.
      parameters:
        - name: since_ms
          in: query
          description: Start with the first report dated then or later, rather than with the oldest that are kept.
          schema: { $ref: "#/components/schemas/Time" }
        - name: shard
          in: query
          description: Give a cursor for this shard alone, such as one whose reports have expired unread.
          schema: { type: integer, format: int64, minimum: 0 }
        - name: share
          in: query
          description: |
            Give only the roots of one of up to 12 readers, such as `2/4` for the second of four. Between them those readers
            have each root once, including the roots of any later site. It cannot be given with `shard`.
          schema: { type: string, pattern: "^[0-9]+/[0-9]+$" }
      responses:
        "200":
          description: The cursors.
          content:
            application/json:
              schema:
                type: object
                required: [cursors]
                properties: { cursors: { type: array, items: { $ref: "#/components/schemas/Cursor" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/feed/{cursor}:
    get:
      operationId: readFeed
      summary: The page of one shard's reports that follows a cursor
      description: |
        Following `next` gives every saved report that has not been erased, once, and each session's in order. A page may
        be empty with more to come. You have caught up when `end_ms` is not null and `read_until_ms` has reached it.

        A shard that has split ends with an empty page that has `children` in place of `next`. Replace its cursor with
        those two, in one write, and follow both.

        A cursor from before the group was restored from a backup is refused with 409, and the refusal `OtherHistory`.

        A cursor that was moved for a list of vehicles has passed over all others' reports. If your credentials may now reach one of those,
        it is refused with 409 and `MoreVehicles`. Fetch the new vehicles' earlier reports by session, and go on from that refusal's `resume`.
      parameters:
        - { name: cursor, in: path, required: true, schema: { $ref: "#/components/schemas/Cursor" } }
        - { name: page_bytes, in: query, description: "Ask for a smaller page than the usual 1 MiB. On a narrow link between servers, pages are smaller anyway.", schema: { type: integer, format: int64, minimum: 0 } }
        - { name: names, in: query, description: "Whether to give vehicles' names. By default JSON has them, and the binary form does not.", schema: { type: boolean } }
        - name: until_ms
          in: query
          description: Lets the feed skip reports dated then or later. It may still give some, so filter them, and do not keep these cursors.
          schema: { $ref: "#/components/schemas/Time" }
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema:
                type: object
                required: [next, read_until_ms, end_ms, history_starts_ms, reports]
                properties:
                  next: { oneOf: [{ $ref: "#/components/schemas/Cursor" }, { type: "null" }] }
                  children: { type: array, minItems: 2, maxItems: 2, items: { $ref: "#/components/schemas/Cursor" } }
                  read_until_ms: { type: integer, format: int64, description: "Every report before this position has now been given. A position never falls, and is not a date." }
                  end_ms:
                    type: [integer, "null"]
                    format: int64
                    description: Every report acknowledged before the call lies before this position. Null if you are far behind, or the shard has split.
                  history_starts_ms: { type: integer, format: int64, description: The date up to which reports have expired. It is 0 if none has. }
                  kept_from_ms: { type: integer, format: int64, description: "That point as a position, like `read_until_ms`. It is absent if none has expired." }
                  alarms: { type: integer, format: int64, description: How many of the shard's vehicles say that it has lost reports. A limited reader is told only of its own that have reports in the page. It is left out if none does. }
                  perhaps_incomplete: { type: array, items: { $ref: "#/components/schemas/Session" }, description: Those of them that have reports in this page. }
                  follows_loss_ms: *follows_loss
                  unconfirmed_after_ms: { type: integer, format: int64, description: "The date of a blackout that this page passes over. After a power cut the page is whole. After a return to snapshots it lacks what was acknowledged just after this date." }
                  reports:
                    type: array
                    items:
                      allOf:
                        - $ref: "#/components/schemas/Report"
                        - required: [session, name]
                          properties:
                            session: { $ref: "#/components/schemas/Session" }
                            name: { $ref: "#/components/schemas/Name" }
                            perhaps_incomplete: { $ref: "#/components/schemas/PerhapsIncomplete" }
            application/vnd.wrenfield.feed.v1:
              schema:
                description: |
                  The same JSON without `reports`, as one line. Then the reports, end to end: session (8 bytes), sequence
                  number (8), time received (8) and length (2), all little-endian, and the payload. With `names=true` a second line
                  comes before the reports, which has `SESSION=NAME` and a space for each of their vehicles that has a name.
            application/vnd.wrenfield.feed.v2:
              schema:
                description: |
                  The same. But if a length's top bit is set, the payload follows the seconds by which the report was made
                  before it was received (4 bytes), and 4 bytes that are for the servers' own use.
        "410":
          $ref: "#/components/responses/Problem"
          description: Reports after the cursor have expired unread. `refusal` says where the history now starts.
        default: { $ref: "#/components/responses/Problem" }

  /v1/commands:
    post:
      operationId: sendCommand
      summary: Put a signed command in each of up to 1,000 vehicles' mailboxes
      description: |
        Only a sender may. `docs/commands.md` says what to sign. Each vehicle that is not in `refused` has the command on three servers
        in two sites. A repeat with the same id and payload changes nothing, so after any failure send the same body again.
        Sign each id once, and save that body before you send it. What is signed anew may be taken for a new command.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id, issued_ms, expires_ms, payload, vehicles]
              additionalProperties: false
              properties:
                id: { $ref: "#/components/schemas/CommandId" }
                issued_ms: { type: integer, format: int64, description: "When it was first signed, so give a repeat the same dates. It may be at most 5 minutes ahead of the group's date." }
                expires_ms: { type: integer, format: int64, description: At most 30 days ahead. }
                setting: { type: string, pattern: "^[A-Za-z0-9._/-]{0,64}$", description: It replaces any of this name that the vehicle has yet to be offered. }
                payload: { type: string, contentEncoding: base64, description: "Up to 1,024 bytes." }
                vehicles:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items:
                    type: object
                    required: [session, signature]
                    properties:
                      session: { $ref: "#/components/schemas/Session" }
                      signature: { type: string, pattern: "^[0-9a-f]{128}$" }
      responses: &commands
        "200":
          description: The commands that the call concerns. A sender is shown only its own.
          content: { application/json: { schema: { $ref: "#/components/schemas/Commands" } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/commands/status:
    post:
      operationId: commandStatus
      summary: How far one command has got with some vehicles
      description: It changes nothing, and a reader may call it too.
      requestBody: &selection
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [vehicles]
              additionalProperties: false
              properties:
                id: { $ref: "#/components/schemas/CommandId", description: Only a release may leave it out. }
                vehicles: { type: array, minItems: 1, maxItems: 1000, uniqueItems: true, items: { $ref: "#/components/schemas/Session" } }
      responses: *commands

  /v1/commands/cancel:
    post:
      operationId: cancelCommand
      summary: End a command for the vehicles that have never been offered it
      description: The others are refused with `may_have_arrived`. So are all that were sent within 30 days after a restore or an unsafe recovery.
      requestBody: *selection
      responses: *commands

  /v1/commands/abandon:
    post:
      operationId: abandonCommand
      summary: Stop offering a command, even to vehicles that may have it
      description: Such a vehicle may carry it out all the same, and its result is then saved.
      requestBody: *selection
      responses: *commands

  /v1/commands/release:
    post:
      operationId: releaseCommands
      summary: Let held commands be offered
      description: Only an admin may. With no `id`, it releases all of these vehicles' commands.
      requestBody: *selection
      responses: *commands

  /v1/commands/feed:
    get:
      operationId: commandFeed
      summary: The commands that have changed since a cursor, each as it is now
      description: |
        Call it with no cursor, and then with each cursor in each answer's `next`. A shard's feed is at its end for now when `next` is
        the cursor that was given. Call it with no cursor now and then, for the shards of new sites.
        A gateway is shown only its own vehicles, without results, and a mailbox's next command stands for any other of its that changed.
        After a restore or an unsafe recovery, a cursor begins again. It is refused with `ForeignCursor` if its shard came from a split that was lost,
        or if it names no history, as those of 0.3.0 do not. Then drop your cursors, and call with none. A caller that sends `wrenfield-timeout-ms`, but neither `user-agent`
        nor `wrenfield-group-version`, is taken for 0.3.0's client, and gets that release's cursors, which a group that has had a loss refuses.
      parameters: [{ name: cursor, in: query, schema: { type: string, description: "Opaque, safe in a URL, and good on any server." } }]
      responses: *commands

  /v1/commands/{id}/totals:
    get:
      operationId: commandTotals
      summary: Count one command's vehicles by state, over the whole fleet
      description: A sender is told only of its own. It needs group version 4, and an answer from every shard. The counts are exact unless `at_least` is true.
      parameters: [{ name: id, in: path, required: true, schema: { $ref: "#/components/schemas/CommandId" } }]
      responses:
        "200":
          description: The states that any vehicle has. There are none for an unknown command.
          content: { application/json: { schema: { type: object, required: [states, at_least], properties: { states: { type: object, additionalProperties: { type: integer, format: int64, minimum: 1 } }, at_least: { type: boolean, description: "Mailboxes may have forgotten or lost the command, so each count is only a lower bound. See `docs/commands.md`." } } } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/commands/relay:
    post:
      operationId: relayCommands
      summary: As a gateway, fetch and finish the commands of the vehicles that were given to it
      description: It is safe to repeat, at any server. It needs group version 4. `docs/gateway.md` is the guide.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [vehicles]
              additionalProperties: false
              properties:
                vehicles:
                  type: array
                  minItems: 1
                  maxItems: 1000
                  items:
                    type: object
                    description: A session may come once, with `fetch`, a `receipt`, or both.
                    required: [session]
                    additionalProperties: false
                    properties:
                      session: { $ref: "#/components/schemas/Session" }
                      fetch: { type: boolean, description: "Asks for the next command, which can then no longer be cancelled." }
                      receipt:
                        type: object
                        description: It is saved first.
                        required: [id, outcome]
                        additionalProperties: false
                        properties:
                          id: { $ref: "#/components/schemas/CommandId" }
                          outcome: { enum: [received, done, failed, untrusted, repeat, too_old, expired] }
                          result: { type: string, contentEncoding: base64, description: "Up to 192 bytes, with `done` or `failed`." }
                          digest: { type: string, contentEncoding: base64, description: "As it was fetched. After a restore, it tells the command from another that has its id." }
      responses:
        "200":
          description: Each vehicle that is not in `refused` has its receipt on three servers in two sites.
          content:
            application/json:
              schema:
                type: object
                required: [commands, refused]
                properties:
                  commands:
                    type: array
                    items:
                      type: object
                      required: [session, name, id, issued_ms, expires_ms, setting, payload, sender, digest, envelope]
                      properties:
                        session: { $ref: "#/components/schemas/Session" }
                        name: { $ref: "#/components/schemas/Name" }
                        id: { $ref: "#/components/schemas/CommandId" }
                        issued_ms: { $ref: "#/components/schemas/Time" }
                        expires_ms: { $ref: "#/components/schemas/Time" }
                        setting: { type: string }
                        payload: { type: string, contentEncoding: base64 }
                        sender: { type: string }
                        digest: { type: string, contentEncoding: base64 }
                        envelope: { type: string, contentEncoding: base64, description: "The command with its signatures, as in `docs/commands.md`. The other fields are the server's reading of it." }
                  refused:
                    type: array
                    items:
                      type: object
                      required: [session, reason, error]
                      properties:
                        session: { $ref: "#/components/schemas/Session" }
                        reason: { enum: [not_given, vehicle_revoked, no_such_command, no_room] }
                        error: { type: string }
        default: { $ref: "#/components/responses/Problem" }

  /v1/sessions/{session}/commands:
    get:
      operationId: mailbox
      summary: Every command that a vehicle's mailbox remembers, oldest first
      parameters: [{ $ref: "#/components/parameters/session" }]
      responses: *commands

  /v1/status:
    get:
      operationId: status
      summary: Every server and every log, as far as this server can find out in about a second
      responses: { "200": { $ref: "#/components/responses/Diagnosis" }, default: { $ref: "#/components/responses/Problem" } }

  /v1/directory:
    get:
      operationId: directory
      summary: Sites, members, placement, the key schedule, retention and the quota, as this server knows them
      responses: { "200": { $ref: "#/components/responses/Diagnosis" }, default: { $ref: "#/components/responses/Problem" } }

  /v1/replicas:
    get:
      operationId: replicas
      summary: The replicas on this server, the membership that each has committed, and the eras in which its disk has taken entries
      responses: { "200": { $ref: "#/components/responses/Diagnosis" }, default: { $ref: "#/components/responses/Problem" } }

  /v1/server:
    get:
      operationId: server
      summary: What this server says of itself, such as its version and whether its disk is verified
      responses: { "200": { $ref: "#/components/responses/Diagnosis" }, default: { $ref: "#/components/responses/Problem" } }

  /v1/counters:
    get:
      operationId: counters
      summary: This server's counters
      responses: { "200": { $ref: "#/components/responses/Diagnosis" }, default: { $ref: "#/components/responses/Problem" } }

  /v1/health:
    get:
      operationId: health
      summary: Whether routes should lead to this server, and if not, why
      parameters:
        - { name: Wrenfield-If-Routed, in: header, description: "With any value, the answer is 503 while this server's announcer finds that no router has its routes.", schema: { type: string } }
      responses:
        "200":
          description: >-
            Only `healthy` means yes. A server whose disk has failed answers 503 instead. One that waits for
            a restore says only what it lacks, and `/v1/status` says why.
          content:
            application/json:
              schema: { enum: [healthy, no_time, no_keys, no_nonces, cut_off, catching_up, stopping, removed, draining, slow_network, slow_disk, slow_cpu, not_finalised, cannot_reply] }
        default: { $ref: "#/components/responses/Problem" }

  /metrics:
    get:
      operationId: metrics
      summary: This server's metrics, for Prometheus
      responses:
        "200": { description: In its text format., content: { text/plain: {} } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/openapi.yaml:
    get:
      operationId: describe
      summary: This description
      responses: { "200": { description: In YAML., content: { application/yaml: {} } } }

  /v1/retention:
    put:
      operationId: retain
      summary: Set how long reports are kept. Older ones are deleted for good
      description: A shorter age than the root's mandate allows is refused with 409 (`NotMandated`).
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties: { age_s: { type: [integer, "null"], format: int64, minimum: 1, description: Null keeps them for ever. } }
      responses: &command { "200": { $ref: "#/components/responses/Progress" }, default: { $ref: "#/components/responses/Problem" } }

  /v1/redundancy:
    put:
      operationId: setRedundancy
      summary: Set how history is protected. Every shard then converts what it has, which status shows as repair
      requestBody:
        required: true
        content: { application/json: { schema: { enum: [coded, five_copies, light] } } }
      responses: *command

  /v1/reservations:
    put:
      operationId: reserve
      summary: Have others count these servers as gone, until each restarts or the time is up. A server may name only itself
      description: It judges nothing, so use `wrenfield safe-to`. It is refused with 409 if the reservations have changed since the caller looked.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id, servers, hold_s, is_for_a_wipe, revision]
              properties:
                id: { type: integer, format: int64, minimum: 0, description: "Random, and the same in each repeat." }
                servers: { type: array, items: { type: integer, format: int32 } }
                hold_s: { type: integer, format: int64, minimum: 0, description: "0 ends their reservations, whatever the revision." }
                is_for_a_wipe: { type: boolean, description: "If so, only a restart on an empty disk ends them early." }
                revision: { type: integer, format: int64, minimum: 0, description: As `layout.reservations` gave it in the status that the caller judged. }
      responses: *command

  /v1/quota:
    put:
      operationId: setQuota
      summary: Set how much each vehicle may save. One that sends more is told when to retry
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [reports_per_s, bytes_per_s, backlog]
              properties:
                reports_per_s: { type: integer, format: int64, minimum: 1 }
                bytes_per_s: { type: integer, format: int64, minimum: 1 }
                backlog: { type: integer, format: int64, minimum: 0, description: Reports that a vehicle which has been quiet may save at once. }
      responses: *command

  /v1/autosplit:
    put:
      operationId: setAutosplit
      summary: Set whether shards split by themselves, and for how much load
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [enabled, min_reports_per_s, window_s]
              properties:
                enabled: { type: boolean }
                min_reports_per_s: { type: integer, format: int64, minimum: 1, description: A shard that takes fewer is not split for its load. }
                window_s: { type: integer, format: int64, minimum: 1, description: Nothing splits or moves for a load that has not lasted this long. Under 12 counts as 12. }
      responses: *command

  /v1/placement:
    put:
      operationId: setPlacement
      summary: Name the zones that sites fail with, or choose how far apart voters are kept
      description: What is left out stays as it is. It is done once that is recorded, and replicas move afterwards.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                spread: { enum: [wide, quick, paired, nearest, null] }
                gather: { type: [boolean, "null"], description: Whether a large site's quiet shards are kept on the same few servers. }
                zones:
                  description: By the site's number. Null takes a site out of its zone.
                  type: object
                  additionalProperties: { type: [string, "null"], pattern: "^[A-Za-z0-9._-]{1,64}$" }
      responses: *command

  /v1/archive:
    put:
      operationId: setArchive
      summary: Set the object store that old history moves to, or with null do without one
      description: >-
        The URL can change, or go, only while the archive is paused. `wrenfield archive` also checks that every
        server reaches the same store, and that no history would be left behind. This call does not.
        A store that the root's mandate does not name is refused with 409 (`NotMandated`).
      parameters:
        - { name: if_epoch, in: query, schema: { type: integer, format: int64 }, description: "Refuse unless the present settings have this epoch, or with 0 unless there are none." }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: [object, "null"]
              required: [after_s]
              properties:
                url: { type: [string, "null"], description: The store of the sites that name no region., examples: ["s3://lake/eu?region=eu-west-3", "file:///mnt/lake"] }
                regions: { type: object, additionalProperties: { type: string }, description: The store of each named region. }
                after_s: { type: integer, format: int64, minimum: 1, description: History moves once it is this old. }
                paused: { type: boolean, default: false, description: "The store is read, but no history is added or deleted. Small objects, such as footprints and some backups, are still written." }
                unconfirmed: { type: array, items: { type: [string, "null"] }, default: [], description: "The regions whose stores stay paused, since a recovery kept them and they may be a thief's. The unnamed region is null." }
      responses: *command

  /v1/mandate:
    put:
      operationId: setMandate
      summary: Replace the root's signed limits on the archive's stores and on retention
      description: Use `wrenfield archive set` or `wrenfield retain`. It is refused with 409 unless it follows the last, and allows the present settings.
      requestBody:
        required: true
        content: { application/json: { schema: { type: object } } }
      responses: *command

  /v1/addresses:
    put:
      operationId: publishAddresses
      summary: Replace the root's signed list of the addresses that vehicles send to
      description: Use `wrenfield addresses publish`. A list whose serial is below the present one's changes nothing.
      requestBody:
        required: true
        content: { application/json: { schema: { type: object } } }
      responses: *command

  /v1/archive/probe:
    post:
      operationId: probeArchive
      summary: Have this server write a small object to a store, read another server's, delete its own, mark the store, or compare it with a shard
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [url, token, step]
              properties:
                url: { type: string }
                token: { type: integer, format: uint64, maximum: 18446744073709551615, description: "Random, and the same at every server." }
                step:
                  oneOf:
                    - { enum: [write, delete, destroy, mark, claim, leave] }
                    - { type: object, properties: { awaited: { type: object, properties: { shard: { type: integer, format: int64 } } } } }
                    - { type: object, properties: { recall: { type: object, properties: { shard: { type: integer, format: int64 } } } } }
                    - { type: object, properties: { find_restore: { type: object, properties: { next_root: { type: [integer, "null"], format: int32 }, is_stolen: { type: boolean } } } } }
                    - { type: object, properties: { find_move: { type: object, properties: { unnoted: { type: [array, "null"] } } } } }
                    - { type: object, properties: { recall_keys: { type: object, properties: { root: { type: integer, format: int32 }, log_number: { type: integer, format: int64 }, after: { type: [string, "null"] } } } } }
                    - { type: object, properties: { call_roll: { type: object, properties: { history: { type: integer, format: uint64, maximum: 18446744073709551615 } } } } }
                    - { type: object, properties: { compare: { type: object, properties: { shard: { type: integer, format: int64 } } } } }
                    - { type: object, properties: { read: { type: object, properties: { writer: { type: integer, format: int64 } } } } }
      responses:
        "200":
          description: After a read, whether the store has the group's mark. After a comparison, how many of the shard's archived objects it lacks, or null while it is being listed, and then the call is to be repeated.
          content:
            application/json:
              schema: { type: object, properties: { is_anothers: { type: boolean }, answered: { type: array, items: { type: integer, format: int32 } }, unprotected: { type: string }, awaited: { type: array, items: { type: string } }, credentials: { type: array, items: { type: object } }, restored: { type: object }, departure: { type: object }, backed_up: { type: array, items: { type: integer, format: int64 } }, keys: { type: array, items: { type: object } }, is_marked: { type: boolean }, lacking: { type: [integer, "null"], format: int64 } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/bootstrap:
    get:
      operationId: initialVoters
      summary: This server's own replicas, unless it has any sign that the group has run
      responses:
        "200": { description: What the root is to sign., content: { application/json: { schema: { $ref: "#/components/schemas/InitialVoters" } } } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: bootstrap
      summary: Let those replicas begin their logs
      description: >-
        A repeat of one call is harmless. But a second bootstrap, of servers that have since been wiped, would found
        a second group, so it needs the root's signature.
        `wrenfield bootstrap` asks every server first and keeps a record, and this call does not.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [value, signature]
              properties: { value: { $ref: "#/components/schemas/InitialVoters" }, signature: { type: string } }
      responses: *command

  /v1/rekey:
    post:
      operationId: rekey
      summary: Move every session to a new key
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties: { id: { type: integer, format: int64, minimum: 0, description: Chosen at random. Calls with the same id are one rekey. } }
      responses: *command

  /v1/rekey/fresh:
    post:
      operationId: rekeyAfresh
      summary: Replace the group secret and every seed
      requestBody:
        description: A later series' secret, and the servers that must not be given it. Only `wrenfield rekey --fresh` and `wrenfield root` can make one.
        required: true
        content: { application/json: { schema: { type: object } } }
      responses: *command

  /v1/batches:
    post:
      operationId: saveBatch
      summary: As a gateway, save reports for the vehicles that were given to it
      description: |
        Each part is judged by itself, and saves only the reports that follow the session's position. So a batch is safe to
        repeat, at any server. The status is 200 only if every part is claimed, or is on 3 servers in 2 sites.
        Claim each session first, by a part with nothing else, and give the `writer` of the answer in its later parts.
        A malformed batch saves nothing. Otherwise the status is 503 if a repeat may save the rest, or else 409, and the
        problem has `parts`. The body may be 1 MiB.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [parts]
              properties:
                writer:
                  type: integer
                  format: int64
                  minimum: 1
                  description: Only for a gateway that chooses its own number, as it must until the group has version 4. At most 60 more than the date in seconds, or one more than the session's last.
                parts:
                  type: array
                  minItems: 1
                  maxItems: 4096
                  items:
                    type: object
                    description: A session may come once. With nothing else, it fences earlier writers and asks for the position, and for a `writer` if the batch has none.
                    required: [session]
                    properties:
                      session: { $ref: "#/components/schemas/Session" }
                      writer: { type: integer, format: int64, minimum: 1, description: The number that the session was claimed under. It takes nothing from a lower one than it has seen. }
                      next: { type: integer, format: int64, minimum: 0, description: The sequence number of its first report. }
                      hash: { $ref: "#/components/schemas/RunningHash" }
                      reports: { type: array, maxItems: 255, items: { type: string, contentEncoding: base64, description: "1 to 1,024 bytes." } }
                      made_ms: { type: array, maxItems: 255, items: { type: [integer, "null"], format: int64, minimum: 1000000000000, maximum: 9999999999999 }, description: "When each report was made, or null. It is no part of the hash. It needs group version 4." }
      responses:
        "200":
          description: Every part is saved or claimed.
          content: { application/json: { schema: { type: object, required: [parts], properties: { parts: { $ref: "#/components/schemas/Outcomes" } } } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/replacements:
    get:
      operationId: listReplacements
      summary: The trackers that workshops have replaced, oldest first
      description: Each shard keeps its latest 8,192, and each for at least 90 days. The call needs every shard.
      parameters:
        - { name: workshop, in: query, description: "Only this workshop's.", schema: { type: string } }
        - { name: since_ms, in: query, schema: { $ref: "#/components/schemas/Time" } }
      responses: &replacements
        "200":
          description: The replacements.
          content: { application/json: { schema: { type: array, items: { $ref: "#/components/schemas/Replacement" } } } }
        default: { $ref: "#/components/responses/Problem" }
    post:
      operationId: replaceTrackers
      summary: As a workshop, give registered vehicles new keys
      description: |
        Nothing changes, and the answer is 409, if a vehicle is revoked or not registered, if a workshop has given it that key
        before, or if the call would pass the workshop's limit. After a 503, only some may have changed. A repeat finishes those,
        and uses no more of the limit. The call waits for the store as `replaceKey` does. With `Prefer: wait=0` it gives 200
        without that, and the caller should then call `confirm` for each session.
      parameters:
        - { name: dry_run, in: query, description: "Change nothing, and only refuse if the real call would.", schema: { type: boolean } }
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              minItems: 1
              maxItems: 1024
              items:
                type: object
                required: [session, public_key]
                properties:
                  session: { $ref: "#/components/schemas/Session" }
                  public_key: { type: string, pattern: "^[0-9a-f]{64}$" }
      responses: *replacements

  /v1/replacements/undo:
    post:
      operationId: undoReplacements
      summary: Give vehicles back the keys that these replacements ended
      description: |
        A vehicle that has been given another key since keeps that, and one that has been revoked stays so. It waits for the
        store as `replaceTrackers` does.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: array
              minItems: 1
              maxItems: 1024
              items:
                type: object
                required: [session, key]
                properties:
                  session: { $ref: "#/components/schemas/Session" }
                  key: { type: string, pattern: "^[0-9a-f]{16}$", description: As the list gives it. }
      responses: *replacements

  /v1/key-records:
    post:
      operationId: reinstateKeys
      summary: Repeat the registrations, replaced keys and revocations that a restore has lost
      requestBody:
        description: Up to 4,096 records from the archive's backups. `wrenfield add` repeats them for a site that a restore in place by 0.1.0 had lost.
        required: true
        content: { application/json: { schema: { type: array, items: { type: object } } } }
      responses: *command

  /v1/recover:
    post:
      operationId: recover
      summary: The same, and replace this server's layout, after a stolen server has written to it
      requestBody:
        description: Only `wrenfield recover` can make one.
        required: true
        content: { application/json: { schema: { type: object } } }
      responses: *command

  /v1/upgrade/finalise:
    post:
      operationId: finaliseUpgrade
      summary: Raise the group version, on the root's signature
      description: Use `wrenfield upgrade --finalise`, which signs only if every server runs a release that knows the version.
      requestBody:
        required: true
        content: { application/json: { schema: { type: object } } }
      responses: *command

  /v1/credentials:
    post:
      operationId: publishCredentials
      summary: Add records, signed by the root, to the list of credentials that `/v1/directory` shows
      description: Any certificate may make this call, even a revoked one. This server obeys them once it has answered. The body may be 1 MiB, so send a longer list in parts.
      parameters:
        - { name: confirm, in: query, schema: { type: boolean, default: false }, description: "Succeed only once every shard's backup has them, and give 503 (`NotBackedUp`) until then." }
      requestBody:
        required: true
        content: { application/json: { schema: { type: array, items: { type: object } } } }
      responses: *command

  /v1/sessions/{session}/key:
    put:
      operationId: replaceKey
      summary: Give a session to a new device
      description: The old key stops at once, and any revocation ends. A session that the group does not know is answered with 404.
      parameters:
        - $ref: "#/components/parameters/session"
        - name: renew
          in: query
          description: The very key that was revoked is refused with 409 (`KeyRevoked`). To trust it again, give that refusal's `key_serial` here.
          schema: { type: integer, format: int64 }
      requestBody:
        required: true
        content:
          application/json:
            schema: { type: string, description: "The new X25519 public key, in hex.", pattern: "^[0-9a-f]{64}$" }
      responses: *command

  /v1/sessions/{session}/revoke:
    post:
      operationId: revoke
      summary: Save no more of a vehicle's reports, until its key is replaced
      description: A session that the group does not know is answered with 404.
      parameters:
        - $ref: "#/components/parameters/session"
        - { name: unregistered, in: query, description: Revoke it even so., schema: { type: boolean } }
      responses: *command

  /v1/sessions/{session}/confirm:
    post:
      operationId: confirm
      summary: Wait until the store, or with none every voter, has each revocation, erasure and new key of a session that is in force
      description: It changes nothing. It waits, and gives 503 with `NotBackedUp`, just as those commands do.
      parameters: [{ $ref: "#/components/parameters/session" }]
      responses: *command

  /v1/sessions/{session}/alarm:
    delete:
      operationId: clearAlarm
      summary: Forget a vehicle's alarm, so that its reports are no longer flagged as perhaps incomplete
      description: If its shard has had more alarms than it can list, the flag stays until all are cleared.
      parameters: [{ $ref: "#/components/parameters/session" }]
      responses: *command

  /v1/alarms:
    delete:
      operationId: clearAlarms
      summary: Forget every vehicle's alarm
      responses: *command

  /v1/blocked-names/{name}:
    put:
      operationId: blockName
      summary: Have the shard of every site that is added from now on revoke this name
      description: "`wrenfield revoke --unregistered` calls this, and revokes the name's four choices of session under each present prefix."
      parameters:
        - { name: name, in: path, required: true, schema: { type: string } }
        - { name: session, in: query, description: The name is given as its session's id., schema: { type: boolean } }
      responses: *command

  /v1/sessions/{session}/erase:
    post:
      operationId: erase
      summary: Erase a vehicle's reports, for good
      description: |
        Once this is done, no query and no page of the feed has them. Their bytes are destroyed within 30 days, unless
        the purge is held up, which the group's status then says. A session
        that the group does not know is answered with 404, and a `below` that is more than it has saved with 409.
        If its shard has been given up and has forgotten it, give `all`, and the highest possible `below`.
        If only a history that was lost in a restore or an unsafe recovery knew it, give `all`, and 0 as `below`.
        If a restore has lost its whole site, that call is done only once the bytes are gone.
      parameters:
        - $ref: "#/components/parameters/session"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [below]
              properties:
                below: { type: integer, format: int64, description: "Reports with lower sequence numbers go. To erase them all, give the session's `reports`." }
                all: { type: boolean, description: "Says that `below` was that count, though the vehicle may have saved more since. All that it saved in histories which have been lost then goes too." }
                until_ms: { type: integer, format: int64, description: "Says that those are the reports which were received before this time, as at a handover. In any history that has been lost, or that a restore goes back to, the erasure then means what came before that time, and nothing later. It needs group version 5 and `commands_before_ms`, which may be the same. It gets 400 with `all`, and 409 if the last of those reports came later." }
                commands_before_ms: { type: integer, format: int64, description: "The vehicle's results and held commands go too, if their `changed_ms` is less than this. A call with the same value and the same `below` is a repeat, and spares what has come since the first. Without it, they go if they are from before the first call with this `below`, so give it if the vehicle has not reported since it was last erased. Otherwise such a call gets 409 if it leaves any. The value 2 means no command, and is never taken for a repeat. After a return to snapshots, a repeat spares the other side's later reports, and any other call for all the reports takes them. A call with no value repeats any with its `below`, and so does any call if the first was made before group version 4." }
      responses: *command

  /v1/sessions/{session}/endings:
    post:
      operationId: describeEndings
      summary: What the group has ended of a vehicle
      description: >-
        It changes nothing, and needs group version 4. With no archive, a revocation, a new key or an erasure is only as safe as a report.
        To make it outlast an unsafe recovery or a restore, run `wrenfield confirm`, which signs this answer and adds it to the operator's list.
      parameters:
        - $ref: "#/components/parameters/session"
      responses:
        "200":
          description: Its form may change.
          content: { application/json: { schema: { type: object } } }
        default: { $ref: "#/components/responses/Problem" }

  /v1/shards/{shard}/endings:
    post:
      operationId: repeatEndings
      summary: Hand part of that list to a shard that awaits it after an unsafe recovery
      description: Use `wrenfield unsafe-recover`. Any other shard ignores it.
      parameters:
        - { name: shard, in: path, required: true, schema: { type: integer, format: int64 } }
      requestBody:
        required: true
        content: { application/json: { schema: { type: object } } }
      responses: *command

  /v1/sessions/{session}/purge:
    post:
      operationId: purge
      summary: Destroy the bytes of a vehicle's erased reports now
      description: >-
        It writes the history of the vehicle's shards again, and is done once they have left their holders' disks and the archive.
        It does not speak for servers that a shard has left, for which there is `/v1/server/wipe-log`, or for the `leftovers` in `/v1/directory`.
      parameters:
        - $ref: "#/components/parameters/session"
      responses: *command

  /v1/server/wipe-log:
    post:
      operationId: wipeLog
      summary: Have this server wipe its write-ahead log of the shards that have left it
      description: It loses nothing that the server holds. Repeat it until `is_wiped` is true.
      responses:
        "200":
          description: What is left on this server's disk.
          content:
            application/json:
              schema:
                type: object
                required: [is_wiped, on_disk, directory_version]
                properties:
                  undeleted: { type: string, description: "The folder of a restore's first checkpoints, if it still has any and may not delete them." }
                  is_wiped: { type: boolean, description: It has no bytes of any shard but those in `on_disk`. }
                  on_disk: { type: array, description: "The logs that it holds, or has yet to delete." }
                  directory_version: { type: integer, format: int64, description: The latest that it has heard of. }
        default: { $ref: "#/components/responses/Problem" }

  /v1/wiped:
    post:
      operationId: declareWiped
      summary: Say that a removed server's disk, or a store that the group has left, has been wiped
      description: It takes one of the `leftovers` in `/v1/directory` off that list, and ignores any other.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              oneOf:
                - { type: object, required: [server], properties: { server: { type: integer, format: int32 } } }
                - { type: object, required: [store], properties: { store: { type: string } } }
                - { const: earlier_stores }
                - { type: object, required: [earlier_disks], properties: { earlier_disks: { type: "null" } }, description: "Clears `has_earlier_disks`." }
      responses: *command

  /v1/flush:
    post:
      operationId: flush
      summary: Move all reports saved so far from the log into segments
      responses: *command

  /v1/compact:
    post:
      operationId: compact
      summary: Put all reports saved so far in their long-term form
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties: { id: { type: integer, format: int64, minimum: 0, description: Chosen at random. Calls with the same id are one compaction. } }
      responses: *command

  /v1/lost-history:
    post:
      operationId: markHistoryLost
      summary: Give up the history that status lists as unreadable
      responses: *command

  /v1/servers/{id}:
    parameters: [{ $ref: "#/components/parameters/server" }]
    put:
      operationId: addServer
      summary: Admit a server that the authority has provisioned
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [member]
              properties:
                member:
                  type: object
                  required: [name, site, addresses, draining]
                  properties:
                    name: { type: string }
                    site: { type: integer, format: int32 }
                    addresses:
                      description: Each is `host:port`.
                      type: object
                      required: [vehicles, peers, api]
                      properties: { vehicles: { type: string }, peers: { type: string }, api: { type: string } }
                    draining: { type: boolean }
                site:
                  description: The member's site, if it is a new one.
                  type: [object, "null"]
                  required: [name, location]
                  properties: { name: { type: string }, region: { type: [string, "null"] }, zone: { type: [string, "null"] }, location: { type: array, items: { type: number }, minItems: 2, maxItems: 2 } }
      responses: *command
    delete:
      operationId: removeServer
      summary: Declare a server gone for good. It takes effect at once; the wait is for repair
      description: While the control group has no leader, this is refused with 503 (`NeedsTheRootKey`). Use `wrenfield remove` then, which adds the root's signature.
      responses: *command

  /v1/servers/{id}/drain:
    post:
      operationId: drainServer
      summary: Move a server's replicas elsewhere
      parameters: [{ $ref: "#/components/parameters/server" }]
      responses: *command
    delete:
      operationId: cancelDrain
      summary: Let a draining or drained server hold replicas again
      parameters: [{ $ref: "#/components/parameters/server" }]
      responses: *command

  /v1/shards/{shard}/split:
    post:
      operationId: splitShard
      summary: Have two new shards take over a shard's sessions
      description: >-
        It is done once both are open. A split whose servers are not all up is dropped after 20 s,
        and a repeat then begins another.
      parameters: [{ name: shard, in: path, required: true, schema: { type: integer, format: int64, minimum: 0 } }]
      responses: *command

  /v1/sites/{site}/shard:
    put:
      operationId: addRoot
      summary: Start the log of a shard for a new site's vehicles
      description: It serves nothing until the root key has confirmed its prefix, and is dropped if that is not claimed within a minute. `wrenfield add` does all of this.
      parameters:
        - { name: site, in: path, required: true, schema: { type: integer, format: int32 } }
        - { name: prefix, in: query, description: A reserved prefix that the site had before a restore., schema: { type: integer, format: int32 } }
      responses: *command

  /v1/prefixes:
    post:
      operationId: claimPrefix
      summary: Record the root key's signed claim of a prefix for such a log, or its confirmation
      requestBody:
        required: true
        content: { application/json: { schema: { type: object } } }
      responses: *command

  /v1/unsafe-recovery:
    post:
      operationId: unsafeRecovery
      summary: Remove servers even if that loses acknowledged reports, and replace every seed
      description: >-
        They must have stopped, and every other server must be running and in touch.
        `wrenfield unsafe-recover` checks that first, and this call does not.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [unsafe_recoveries, secret]
              properties:
                unsafe_recoveries: { type: object, description: "All that there have been, signed by the root." }
                secret: { type: object, description: "As for a fresh rekey, of a series that those servers cannot have known." }
      responses: *command

components:
  securitySchemes:
    certificate: { type: mutualTLS }
  parameters:
    session: { name: session, in: path, required: true, schema: { $ref: "#/components/schemas/Session" } }
    server: { name: id, in: path, required: true, schema: { type: integer, format: int32, minimum: 1, maximum: 65535 } }
  schemas:
    Session: { type: string, pattern: "^[0-9a-f]{16}$" }
    Name: { type: [string, "null"], pattern: "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$", description: What the vehicle was enrolled as. Null if it has never been registered. }
    InitialVoters: { type: object, required: [incarnations], properties: { incarnations: { type: array, items: { type: integer, format: uint64, maximum: 18446744073709551615, minimum: 0 } } } }
    Time: { type: integer, format: int64, minimum: 0 }
    CommandId: { type: string, pattern: "^[0-9a-f]{32}$", description: "Chosen by the sender, at random or from a key of its own." }
    Commands:
      type: object
      required: [commands, refused]
      properties:
        never_fetched: { type: array, items: { $ref: "#/components/schemas/Session" }, description: "The vehicles whose commands are pending, but whose gateway has never asked for any. It is left out if empty." }
        making_room: { type: boolean, description: "A shard that gave `no_room` is due to split. Send the same command again in a minute or so. It is left out if false." }
        results_missed: { type: boolean, description: "Of the feed: a result that came after the cursor has been forgotten. It is left out if false." }
        last_missed: { type: string, description: "With `results_missed`, the place that the feed had reached when it last forgot such a result. A new reader has missed nothing unless the hex number at its end is greater than in its first `now`." }
        unsure_since_ms: { $ref: "#/components/schemas/Time", description: "Of a status: one of the mailboxes may have lost or forgotten commands, and would take one for new if it were signed anew. This is when the loss began, or else the date of the last command that a crowded mailbox forgot." }
        now: { type: string, description: "Of the feed, with no cursor: the place that every shard has reached. It is only to be compared with `last_missed`." }
        commands:
          type: array
          items:
            type: object
            required: [session, id, sender, issued_ms, expires_ms, state, changed_ms, may_have_arrived]
            properties:
              session: { $ref: "#/components/schemas/Session" }
              id: { $ref: "#/components/schemas/CommandId" }
              sender: { type: string, description: "Empty, with `issued_ms` 0, if the group has only the result." }
              setting: { type: string }
              issued_ms: { $ref: "#/components/schemas/Time" }
              expires_ms: { $ref: "#/components/schemas/Time" }
              state: { enum: [queued, held, offered, received, done, rejected, cancelled, replaced, expired, revoked, abandoned, failed] }
              changed_ms: { $ref: "#/components/schemas/Time" }
              may_have_arrived: { type: boolean, description: "It has been offered, or may have been before a restore." }
              receipt: { enum: [received, done, failed, untrusted, repeat, too_old, expired], description: The vehicle's last word. }
              result: { type: string, contentEncoding: base64, description: "Up to 192 bytes, once it is done or has failed, unless they have been erased." }
        refused:
          type: array
          description: The vehicles for which the call failed.
          items:
            type: object
            required: [session, reason, error]
            properties:
              session: { $ref: "#/components/schemas/Session" }
              reason: { enum: [unknown_vehicle, vehicle_revoked, mailbox_full, no_room, id_taken, expired, too_far_ahead, too_old, sender_revoked, no_such_command, may_have_arrived] }
              error: { type: string }
        next: { type: array, items: { type: string }, description: Only in the feed. }
    Cursor: { type: string, description: "Opaque, and safe in a URL. Good on any server while the reports after it are kept." }
    KeptFrom: { type: integer, format: int64, description: "Where the session's history now starts. Given only if the reports first asked for have expired or been erased, or are earlier than the caller's credentials reach." }
    PerhapsIncomplete:
      type: boolean
      description: |
        The session may lack reports that were acknowledged: its vehicle has raised an alarm, or its shard has had more alarms than it can list.
        It stays until an operator clears it. Left out if it is false.
    Alarm:
      type: object
      description: The vehicle's word that the group has lost some of its reports, which nothing can check. Left out if there is none.
      required: [found, acknowledged, raised_ms]
      properties:
        found: { type: integer, format: int64, description: How many reports the group had. Sequence numbers from here on have been given out again. }
        acknowledged: { type: integer, format: int64, description: "How many the vehicle says were acknowledged. If that is no more, it says that they were other reports." }
        raised_ms: { $ref: "#/components/schemas/Time" }
    UnconfirmedAfter: { type: [integer, "null"], format: int64, description: "The date of a blackout since which this vehicle has saved nothing. After a power cut the answer is whole. After a return to snapshots it lacks what was acknowledged after this date." }
    Vehicle:
      type: object
      required: [name, session, reports, last_heard_ms, connected, revoked]
      properties:
        name: { $ref: "#/components/schemas/Name" }
        session: { $ref: "#/components/schemas/Session" }
        reports: { type: integer, format: int64, description: "How many it has saved, counting any that are no longer kept." }
        last_heard_ms: { type: [integer, "null"], format: int64, description: "When its last report came, to the second." }
        connected: { type: boolean }
        revoked: { type: boolean }
        key_replacements: { type: integer, format: int32, description: "How many times it has been given a new key, or its own again after a revocation. From 240 on, it means at least 240. Left out if it is 0." }
        perhaps_incomplete: { $ref: "#/components/schemas/PerhapsIncomplete" }
        alarm: { $ref: "#/components/schemas/Alarm" }
        unconfirmed_after_ms: { $ref: "#/components/schemas/UnconfirmedAfter" }
        latest: { $ref: "#/components/schemas/Report" }
        missing:
          description: Why `latest` was asked for and is not given, if it has any reports. Only `unavailable` is worth asking again. Only a reader that is limited to later reports is told `withheld`.
          enum: [expired, erased, lost, unavailable, withheld]
        newest: { $ref: "#/components/schemas/Report", description: "An urgent report that was made after `latest`, and has overtaken it. If there is none, `latest` is the newest." }
        newest_missing:
          description: Why `newest` is not given, if there is one.
          enum: [expired, erased, lost, unavailable, withheld]
    RunningHash: { type: string, pattern: "^[0-9a-f]{32}$", description: "Zeros at first. Then the first 16 bytes of the SHA-256 of the last one and the next report." }
    Outcomes:
      type: array
      description: What has become of each part of a batch, in order. docs/gateway.md says what to do about each status.
      items:
        type: object
        required: [status]
        properties:
          status: { enum: [saved, try_again, over_quota, passed, conflict, gap, fenced, not_given, revoked, claimed, doubtful] }
          next: { type: integer, format: int64, description: "With `saved`, `claimed`, `doubtful`, `passed`, `conflict` and `gap`: how many reports the session has." }
          hash: { $ref: "#/components/schemas/RunningHash" }
          retry_after_ms: { type: integer, format: int64, description: With `try_again` and `over_quota`. }
          writer: { type: integer, format: int64, description: "With `claimed`: the caller's number for that session. With `fenced`: the one that has taken over. For a part with `next` 1099511627775 and a hash of zeros, it may be the caller's own number." }
    Replacement:
      type: object
      required: [name, session, key, workshop, at_ms, first_seq, key_replacements, state, revoked]
      properties:
        name: { $ref: "#/components/schemas/Name" }
        session: { $ref: "#/components/schemas/Session" }
        key: { type: string, description: A fingerprint of the new key. }
        workshop: { type: string }
        at_ms: { $ref: "#/components/schemas/Time" }
        first_seq: { type: integer, format: int64, description: The first sequence number that the new tracker could write. }
        key_replacements: { type: integer, format: int32, description: "The session's count of replaced keys, with this one." }
        state: { enum: [current, superseded, undone] }
        revoked: { type: boolean, description: Whether the vehicle is revoked now. }
    Report:
      type: object
      required: [seq, received_ms, payload]
      properties:
        seq: { type: integer, format: int64 }
        received_ms: { $ref: "#/components/schemas/Time" }
        made_ms: { $ref: "#/components/schemas/Time", description: "The latest that it can have been made, by its vehicle's count of how long it waited. If it is left out, the report may have been made at any time up to `received_ms`." }
        payload: { type: string, contentEncoding: base64 }
  responses:
    Progress:
      description: How far the command has got.
      content:
        application/json:
          schema:
            type: object
            required: [waiting_for]
            properties:
              waiting_for:
                description: The logs that have yet to carry it out.
                type: array
                items: { oneOf: [{ const: control }, { type: object, required: [shard], properties: { shard: { type: integer, format: int64 } } }] }
    Diagnosis:
      description: For people and for `wrenfield status`. Its fields may change from one release to the next.
      content: { application/json: { schema: { type: object } } }
    Problem:
      description: The call failed.
      content:
        application/json:
          schema:
            type: object
            required: [error]
            properties:
              error: { type: string, description: "What went wrong and what to do, for people." }
              refusal: { description: "The same for programs, if it was the group that refused." }
              parts: { $ref: "#/components/schemas/Outcomes" }
