openapi: 3.0.3
info:
  title: Skylease
  version: "1"
  description: >-
    Drives terminals, injects faults and reads the state of a running cluster. Times are seconds
    from the scenario's run.start. Responses can gain properties within one version. A query
    parameter, key, null or precondition header that an operation does not list gives status 400.
servers: [{url: /}]
security: [{token: []}]

paths:
  /healthz:
    get:
      operationId: getHealth
      summary: Whether this server answers. /v1/status tells whether the cluster serves its users
      security: []
      responses:
        "200":
          description: The server answers
          content:
            application/json:
              schema: {type: object, required: [status], properties: {status: {type: string, enum: [ok]}}}
        default: {$ref: "#/components/responses/Error"}

  /v1:
    get:
      operationId: listRoutes
      summary: The routes of this server
      responses:
        "200":
          description: The routes
          content: {application/json: {schema: {$ref: "#/components/schemas/RouteList"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/terminals:
    get:
      operationId: listTerminals
      x-fleet-token: true
      summary: The terminals that the API has created and not deleted, by ascending user
      parameters:
        - {$ref: "#/components/parameters/Fleet"}
        - name: admission
          in: query
          description: The value `changing` selects the terminals with `change_pending`
          schema:
            type: string
            enum: [inactive, requesting, refused, admitted, suspended, released, changing]
        - name: search
          in: query
          description: A part of the name or the fleet. The case of letters is ignored
          schema: {type: string}
        - {name: first_user, in: query, schema: {type: integer, minimum: 0, default: 0}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 10000, default: 1000}}
        - {name: name, in: query, description: Excludes the other parameters, schema: {type: string}}
      responses:
        "200":
          description: One page
          content: {application/json: {schema: {$ref: "#/components/schemas/TerminalPage"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createTerminal
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Create a terminal
      description: >-
        Identifiers are not reused. Only a restore or a forced recovery of the registry can lose a
        terminal. 409 if the name is taken or no identifier is left.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/NewTerminal"}}}
      responses:
        "201": {$ref: "#/components/responses/Terminal"}
        default: {$ref: "#/components/responses/Error"}

  /v1/terminals/{user}:
    parameters: [{$ref: "#/components/parameters/User"}]
    get:
      operationId: getTerminal
      x-fleet-token: true
      summary: The admission and links of any user
      responses:
        "200": {$ref: "#/components/responses/Terminal"}
        default: {$ref: "#/components/responses/Error"}
    patch:
      operationId: updateTerminal
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Change several settings together
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/TerminalUpdate"}}}
      responses:
        "200": {$ref: "#/components/responses/Terminal"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: deleteTerminal
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Release the admission and delete the terminal
      description: Can be repeated. Afterwards, the name is free and other requests get 404.
      responses:
        "200": {$ref: "#/components/responses/Terminal"}
        default: {$ref: "#/components/responses/Error"}

  /v1/terminals/{user}/admission:
    parameters: [{$ref: "#/components/parameters/User"}]
    put:
      operationId: requestAdmission
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Request admission
      description: >-
        Returns before the network answers. After a refusal, the terminal repeats its request until
        it is admitted or released. For an admitted terminal, other terms replace all present ones
        without a gap: `change_pending` is true until the answer, and a refusal keeps the old
        terms and sets `change_refusal`. Links above a lowered `max_links` end within 0.5 s, even if
        a split minimum needs them.
      requestBody:
        content:
          application/json:
            schema: {$ref: "#/components/schemas/Terms"}
      responses:
        "202": {$ref: "#/components/responses/Terminal"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: releaseAdmission
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Release the admission or withdraw the request
      responses:
        "202": {$ref: "#/components/responses/Terminal"}
        default: {$ref: "#/components/responses/Error"}

  /v1/terminals/{user}/demand:
    parameters: [{$ref: "#/components/parameters/User"}]
    put:
      operationId: setDemand
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Set the offered rate
      description: A terminal offers at least its minimum, and nothing unless it requested admission. An absent uplink_demand_bps stays unchanged.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [demand_bps]
              additionalProperties: false
              properties:
                demand_bps: {$ref: "#/components/schemas/Rate"}
                uplink_demand_bps: {$ref: "#/components/schemas/Rate"}
      responses:
        "200": {$ref: "#/components/responses/Terminal"}
        default: {$ref: "#/components/responses/Error"}

  /v1/terminals/{user}/position:
    parameters: [{$ref: "#/components/parameters/User"}]
    put:
      operationId: setPosition
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Move the terminal at the start of the next epoch
      description: Without customer hosts, 400 for a position outside the area of the terminal's pool.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [lat_deg, lon_deg]
              additionalProperties: false
              properties:
                lat_deg: {$ref: "#/components/schemas/Latitude"}
                lon_deg: {$ref: "#/components/schemas/Longitude"}
      responses:
        "200": {$ref: "#/components/responses/Terminal"}
        default: {$ref: "#/components/responses/Error"}

  /v1/terminals/{user}/itinerary:
    parameters: [{$ref: "#/components/parameters/User"}]
    put:
      operationId: followItinerary
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Move the terminal along the waypoints, until it gets another position. This books nothing
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [waypoints]
              additionalProperties: false
              properties:
                waypoints: {$ref: "#/components/schemas/Waypoints"}
      responses:
        "200": {$ref: "#/components/responses/Terminal"}
        default: {$ref: "#/components/responses/Error"}

  /v1/terminals/{user}/grants:
    parameters: [{$ref: "#/components/parameters/User"}]
    get:
      operationId: streamGrants
      x-fleet-token: true
      summary: Stream the grants of any user
      responses:
        "200":
          description: >-
            One line with the current state, then one for each change of the admission, the demand
            or a link. Empty lines are heartbeats. The last line is an Error.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/TerminalState"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/terminals/{user}/usage:
    parameters: [{$ref: "#/components/parameters/User"}]
    get:
      operationId: getTerminalUsage
      x-fleet-token: true
      summary: The service records of a terminal that the API has created, even if it is deleted
      parameters:
        - {$ref: "#/components/parameters/From"}
        - {$ref: "#/components/parameters/To"}
        - {$ref: "#/components/parameters/Format"}
        - {$ref: "#/components/parameters/Table"}
        - {$ref: "#/components/parameters/AllowStaleCsv"}
      responses:
        "200":
          description: The totals, each day and each outage. A CSV has separate rows for each fleet
          content:
            application/json: {schema: {$ref: "#/components/schemas/TerminalUsage"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/fleets/{fleet}/usage:
    parameters: [{$ref: "#/components/parameters/FleetName"}]
    get:
      operationId: getFleetUsage
      x-fleet-token: true
      summary: The service records of all terminals, for the time in which they were in the fleet
      parameters:
        - {$ref: "#/components/parameters/From"}
        - {$ref: "#/components/parameters/To"}
        - {$ref: "#/components/parameters/Format"}
        - {$ref: "#/components/parameters/Table"}
        - {$ref: "#/components/parameters/AllowStaleCsv"}
      responses:
        "200":
          description: The totals, each day and each terminal
          content:
            application/json: {schema: {$ref: "#/components/schemas/FleetUsage"}}
            text/csv: {schema: {type: string}}
        default: {$ref: "#/components/responses/Error"}

  /v1/fleets/{fleet}/tokens:
    parameters: [{$ref: "#/components/parameters/FleetName"}]
    post:
      operationId: createFleetToken
      summary: Issue a token that reads only this fleet
      description: Every server with this one's read-only token accepts it, until that is replaced.
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                lifetime_s: {type: integer, minimum: 1, maximum: 31622400, default: 2592000}
      responses:
        "201":
          description: The token
          content:
            application/json:
              schema:
                type: object
                required: [token, expiry]
                properties:
                  token: {type: string}
                  expiry: {type: string, format: date-time, description: By the wall clock}
        default: {$ref: "#/components/responses/Error"}

  /v1/outside-hosts:
    post:
      operationId: enrolOutsideHost
      summary: Make a customer host that never had a terminal the relay of a program outside the cluster
      description: 409 if there is no such host.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EnrolmentRequest"}}}
      responses:
        "201":
          description: The file that the outside host reads. Only this response has the key
          content: {application/json: {schema: {$ref: "#/components/schemas/Enrolment"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/outside-hosts/{host}:
    parameters: [{name: host, in: path, required: true, schema: {type: integer, minimum: 0}}]
    put:
      operationId: renewEnrolment
      summary: Replace the key and the address of an outside host, which disconnects its program
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/EnrolmentRequest"}}}
      responses:
        "200":
          description: The file that the outside host reads. Only this response has the key
          content: {application/json: {schema: {$ref: "#/components/schemas/Enrolment"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/access-nodes/{access_node}/schedule:
    parameters: [{name: access_node, in: path, required: true, schema: {type: integer, minimum: 0}}]
    get:
      operationId: streamSchedules
      summary: Stream the granted units of all beams, for every epoch
      responses:
        "200":
          description: >-
            One line per epoch, from the next maps on. Empty lines are heartbeats. The last line is an
            Error, also if an epoch would be missing because the client is over 5 s behind.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/Schedule"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/session:
    get:
      operationId: getSession
      x-fleet-token: true
      summary: What the caller's token permits, and the cluster's time
      responses:
        "200":
          description: The session
          content:
            application/json:
              schema:
                type: object
                required: [access, fleet, time, has_verdict]
                properties:
                  access: {type: string, enum: [full, read_only, fleet]}
                  fleet: {type: string, nullable: true}
                  time: {type: string, format: date-time}
                  has_verdict: {type: boolean, description: The token can read /v1/verdict of a `run`}
        default: {$ref: "#/components/responses/Error"}

  /v1/verdict:
    get:
      operationId: getVerdict
      summary: The state of a `run`, and at its end the verdict. 409 under `up`
      description: The server exits once the clients that wait with `after` have the verdict.
      parameters:
        - name: after
          in: query
          description: Waits for up to 8 s while the run has this state
          schema: {type: string, enum: [running, checking]}
      responses:
        "200":
          description: The state
          content:
            application/json:
              schema:
                type: object
                required: [state, verdict]
                properties:
                  state: {type: string, enum: [running, checking, finished]}
                  verdict: {$ref: "#/components/schemas/Verdict"}
        default: {$ref: "#/components/responses/Error"}

  /v1/batch/create:
    post:
      operationId: createTerminals
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Create terminals
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [terminals]
              additionalProperties: false
              properties:
                terminals:
                  type: array
                  maxItems: 1000
                  items: {$ref: "#/components/schemas/NewTerminal"}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Error"}

  /v1/batch/update:
    post:
      operationId: updateTerminals
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Change terminals
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [terminals]
              additionalProperties: false
              properties:
                terminals:
                  type: array
                  maxItems: 1000
                  items: {$ref: "#/components/schemas/BatchUpdate"}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Error"}

  /v1/batch/delete:
    post:
      operationId: deleteTerminals
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Delete terminals
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [terminals]
              additionalProperties: false
              properties:
                terminals:
                  type: array
                  maxItems: 1000
                  items: {$ref: "#/components/schemas/BatchDeletion"}
      responses:
        "200": {$ref: "#/components/responses/Batch"}
        default: {$ref: "#/components/responses/Error"}

  /v1/events:
    get:
      operationId: streamEvents
      x-fleet-token: true
      summary: Stream the states of a fleet, or of all terminals that the API has created
      parameters:
        - {$ref: "#/components/parameters/Fleet"}
        - name: links
          in: query
          description: Whether a changed link or grant is an event too
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: >-
            One line with the current state of each terminal, then the newest state of each that has
            changed, left the fleet or been deleted. Empty lines are heartbeats. The last line is an
            Error.
          content: {application/x-ndjson: {schema: {$ref: "#/components/schemas/TerminalState"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/quotes:
    post:
      operationId: getQuote
      summary: Whether a minimum fits at a position for good, or along an itinerary. This reserves nothing
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/QuoteRequest"}}}
      responses:
        "200":
          description: The quote
          content: {application/json: {schema: {$ref: "#/components/schemas/Quote"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/capacity:
    get:
      operationId: getCapacity
      summary: The remaining capacity of the 200 areas with the most minimums and bookings, up to 12 s old
      responses:
        "200":
          description: The areas, the fullest first
          content: {application/json: {schema: {$ref: "#/components/schemas/Capacity"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/bookings:
    get:
      operationId: listBookings
      summary: The bookings, by ascending id
      parameters:
        - {$ref: "#/components/parameters/Fleet"}
        - {name: user, in: query, schema: {type: integer, minimum: 0}}
        - {name: first_id, in: query, schema: {$ref: "#/components/schemas/BookingId"}}
        - {name: limit, in: query, schema: {type: integer, minimum: 1, maximum: 1000, default: 100}}
      responses:
        "200":
          description: One page
          content:
            application/json:
              schema:
                type: object
                required: [bookings, next_id]
                properties:
                  bookings: {type: array, items: {$ref: "#/components/schemas/Booking"}}
                  next_id: {type: string, nullable: true, description: The first_id of the next page}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: createBooking
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Reserve a terminal's minimum along an itinerary
      description: >-
        If any part does not fit, nothing is reserved, and the error has status 409 and a refusal.
        A repetition of its Idempotency-Key gets the status alone. The terminal requests its admission as usual.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [user, terms, itinerary]
              additionalProperties: false
              properties:
                user: {type: integer, minimum: 0}
                terms: {$ref: "#/components/schemas/Terms"}
                itinerary: {$ref: "#/components/schemas/Itinerary"}
      responses:
        "201": {$ref: "#/components/responses/Booking"}
        default: {$ref: "#/components/responses/Error"}

  /v1/bookings/{booking}:
    parameters:
      - {name: booking, in: path, required: true, schema: {$ref: "#/components/schemas/BookingId"}}
    get:
      operationId: getBooking
      summary: One booking
      responses:
        "200": {$ref: "#/components/responses/Booking"}
        default: {$ref: "#/components/responses/Error"}
    put:
      operationId: changeBooking
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Replace the terms and the itinerary. After a refusal, the previous ones hold
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [terms, itinerary]
              additionalProperties: false
              properties:
                terms: {$ref: "#/components/schemas/Terms"}
                itinerary: {$ref: "#/components/schemas/Itinerary"}
      responses:
        "200": {$ref: "#/components/responses/Booking"}
        default: {$ref: "#/components/responses/Error"}
    delete:
      operationId: cancelBooking
      parameters: [{$ref: "#/components/parameters/IdempotencyKey"}]
      summary: Cancel the booking. The terminal keeps its admission
      responses:
        "200":
          description: The booking is cancelled
          content:
            application/json:
              schema:
                type: object
                required: [id, state]
                properties:
                  id: {$ref: "#/components/schemas/BookingId"}
                  state: {type: string, enum: [cancelled]}
        default: {$ref: "#/components/responses/Error"}

  /v1/faults:
    get:
      operationId: listFaults
      summary: The faults in effect or ended in the last 5 minutes, one per node
      responses:
        "200":
          description: The faults in order of their start
          content: {application/json: {schema: {$ref: "#/components/schemas/FaultList"}}}
        default: {$ref: "#/components/responses/Error"}
    post:
      operationId: injectFault
      summary: Start a fault now
      description: 409 if the selectors match no node in the cluster's current state, and 503 if no target's machine answers.
      requestBody:
        required: true
        content: {application/json: {schema: {$ref: "#/components/schemas/FaultRequest"}}}
      responses:
        "201":
          description: The resolved targets
          content:
            application/json:
              schema:
                type: object
                required: [nodes, unreachable_hosts]
                properties:
                  nodes: {type: array, items: {type: string}}
                  unreachable_hosts: {$ref: "#/components/schemas/HostErrors"}
        default: {$ref: "#/components/responses/Error"}

  /v1/status:
    get:
      operationId: getStatus
      summary: User counts, leaders and terms
      responses:
        "200":
          description: The status, at most 0.8 s old
          content: {application/json: {schema: {$ref: "#/components/schemas/Status"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/worst-tiles:
    get:
      operationId: listWorstTiles
      summary: Where users lack service now, by tile and cause
      responses:
        "200":
          description: At most 20 entries and 1.8 s old. Admitted minimums first, then by user_count
          content: {application/json: {schema: {$ref: "#/components/schemas/WorstTiles"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/timeline:
    get:
      operationId: getTimeline
      summary: Availability and restores of this machine's terminals in each of the last 300 seconds
      responses:
        "200":
          description: What the terminals of this machine observed
          content: {application/json: {schema: {$ref: "#/components/schemas/Timeline"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/network:
    get:
      operationId: getNetwork
      summary: Names, sites, regions and populations
      responses:
        "200":
          description: The network
          content: {application/json: {schema: {$ref: "#/components/schemas/Network"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/access-nodes:
    get:
      operationId: listAccessNodes
      summary: Position, state and load of every satellite and cell
      responses:
        "200":
          description: The access nodes by identifier. States and loads are at most 2.3 s old
          content: {application/json: {schema: {$ref: "#/components/schemas/AccessNodeList"}}}
        default: {$ref: "#/components/responses/Error"}

  /v1/access-nodes/{access_node}/beams/{beam}:
    parameters:
      - {name: access_node, in: path, required: true, schema: {type: integer, minimum: 0}}
      - {name: beam, in: path, required: true, schema: {type: integer, minimum: 0, maximum: 63}}
    get:
      operationId: getBeam
      summary: The granted unit ranges of one beam in its last grant map
      responses:
        "200":
          description: The ranges
          content: {application/json: {schema: {$ref: "#/components/schemas/Beam"}}}
        default: {$ref: "#/components/responses/Error"}

  /metrics:
    get:
      operationId: getMetrics
      summary: Prometheus metrics
      responses:
        "200":
          description: Text exposition format 0.0.4
          content: {text/plain: {schema: {type: string}}}
        default: {$ref: "#/components/responses/Error"}

components:
  securitySchemes:
    token:
      type: http
      scheme: bearer
      description: >-
        With the read-only token, any method but GET fails with status 403. A fleet's token permits
        only the operations with `x-fleet-token`, and the terminals of other fleets do not exist for it.

  parameters:
    User: {name: user, in: path, required: true, schema: {type: integer, minimum: 0}}
    IdempotencyKey:
      name: Idempotency-Key
      in: header
      description: >-
        Requests with the same key, method, path and body take effect once, on whichever machines
        they arrive. The registry remembers each key for 10 minutes
      schema: {type: string, minLength: 1, maxLength: 255}
    Fleet: {name: fleet, in: query, schema: {type: string, minLength: 1}}
    FleetName: {name: fleet, in: path, required: true, schema: {type: string, minLength: 1}}
    From:
      name: from
      in: query
      description: The first UTC day, at most 399 days ago. By default, the first of the month of `to`
      schema: {type: string, format: date}
    To: {name: to, in: query, description: The last UTC day. By default today, schema: {type: string, format: date}}
    Format: {name: format, in: query, schema: {type: string, enum: [json, csv], default: json}}
    AllowStaleCsv:
      name: allow_stale
      in: query
      description: Without it, a request for CSV has status 503 while the JSON has is_stale
      schema: {type: boolean, default: false}
    Table:
      name: table
      in: query
      description: Only for CSV. A row is a terminal's day, an outage, or a terminal's totals
      schema: {type: string, enum: [days, outages, terminals], default: days}

  responses:
    Batch:
      description: >-
        One result for each element, in order. An invalid element instead gives status 400, and no
        element is applied
      content:
        application/json:
          schema:
            type: object
            required: [results]
            properties:
              results:
                type: array
                items:
                  oneOf:
                    - {$ref: "#/components/schemas/TerminalState"}
                    - {$ref: "#/components/schemas/Error"}
    Booking:
      description: The booking
      content: {application/json: {schema: {$ref: "#/components/schemas/Booking"}}}
    Terminal:
      description: The terminal's state after the request
      content: {application/json: {schema: {$ref: "#/components/schemas/TerminalState"}}}
    Error:
      description: The request failed
      headers:
        Retry-After: {description: "With 429 and 503, the seconds to wait", schema: {type: integer}}
      content: {application/json: {schema: {$ref: "#/components/schemas/Error"}}}

  schemas:
    Latitude: {type: number, minimum: -90, maximum: 90}
    Longitude: {type: number, minimum: -180, maximum: 180}
    Rate: {type: integer, format: int64, minimum: 0, maximum: 4000000000}
    Origin: {type: string, enum: [plan, protection, restore]}
    Integers: {type: array, items: {type: integer}}
    Position:
      description: "[lat_deg, lon_deg]; null for a node that is out of service or cannot be propagated"
      type: array
      nullable: true
      items: {type: number}
      minItems: 2
      maxItems: 2
    Selectors:
      description: "One or several selectors, such as leader:ferries or satellite:main.3.*"
      oneOf: [{type: string}, {type: array, items: {type: string}}]

    Error:
      type: object
      required: [error]
      properties:
        error:
          type: object
          required: [status, message]
          properties:
            status: {type: integer}
            message: {type: string}
            may_take_effect:
              description: >-
                With 429 and 503 of a change. If true, the change can have been committed, or can
                still commit. Otherwise this request had no effect
              type: boolean
            refusal: {$ref: "#/components/schemas/Refusal"}

    RouteList:
      type: object
      required: [routes]
      properties:
        routes:
          type: array
          items:
            type: object
            required: [method, path]
            properties:
              method: {type: string}
              path: {type: string}

    Label:
      description: At most 128 bytes of UTF-8 without control characters. Null or an empty one removes it
      type: string
      nullable: true
      maxLength: 128

    Terms:
      type: object
      additionalProperties: false
      properties:
        min_rate_bps:
          description: 0 for best effort, the default. Otherwise at least 1000
          allOf: [{$ref: "#/components/schemas/Rate"}]
        max_links: {type: integer, minimum: 1, maximum: 3, default: 3}
        protection: {type: string, enum: [shared, dedicated], default: shared}
        require_protection: {type: boolean, default: false}
        priority: {type: integer, minimum: 0, maximum: 3, default: 0}
        weight: {type: integer, minimum: 1, maximum: 16, default: 1}
        max_rate_bps:
          description: 0 for no limit, the default. Otherwise at least 1000 and min_rate_bps
          allOf: [{$ref: "#/components/schemas/Rate"}]
        min_uplink_bps:
          description: 0 for no minimum on the uplink, the default. Otherwise at least 1000
          allOf: [{$ref: "#/components/schemas/Rate"}]
        max_uplink_bps:
          description: 0 for no limit, the default. Otherwise at least 1000 and min_uplink_bps
          allOf: [{$ref: "#/components/schemas/Rate"}]

    NewTerminal:
      type: object
      required: [lat_deg, lon_deg]
      additionalProperties: false
      properties:
        lat_deg: {$ref: "#/components/schemas/Latitude"}
        lon_deg: {$ref: "#/components/schemas/Longitude"}
        name: {$ref: "#/components/schemas/Label"}
        fleet: {$ref: "#/components/schemas/Label"}
        demand_bps: {$ref: "#/components/schemas/Rate"}
        uplink_demand_bps: {$ref: "#/components/schemas/Rate"}
        admission: {$ref: "#/components/schemas/Terms"}
        outside_host: {type: integer, description: An enrolled host. Excludes population}
        population:
          description: By default the first pool until it is used up, then the customers
          type: string
          nullable: true
        terminal_type:
          description: A name from `terminal_types` of /v1/network; by default that of the population. It never changes
          type: string
          nullable: true

    TerminalUpdate:
      description: An absent setting stays unchanged. lat_deg and lon_deg come together
      type: object
      additionalProperties: false
      properties:
        lat_deg: {$ref: "#/components/schemas/Latitude"}
        lon_deg: {$ref: "#/components/schemas/Longitude"}
        name: {$ref: "#/components/schemas/Label"}
        fleet: {$ref: "#/components/schemas/Label"}
        demand_bps: {$ref: "#/components/schemas/Rate"}
        uplink_demand_bps: {$ref: "#/components/schemas/Rate"}
        admission: {$ref: "#/components/schemas/Terms"}
        release: {type: boolean, description: Releases the admission. Excludes `admission`}

    BatchUpdate:
      type: object
      required: [user]
      additionalProperties: false
      properties:
        user: {type: integer, minimum: 0}
        lat_deg: {$ref: "#/components/schemas/Latitude"}
        lon_deg: {$ref: "#/components/schemas/Longitude"}
        name: {$ref: "#/components/schemas/Label"}
        fleet: {$ref: "#/components/schemas/Label"}
        demand_bps: {$ref: "#/components/schemas/Rate"}
        uplink_demand_bps: {$ref: "#/components/schemas/Rate"}
        admission: {$ref: "#/components/schemas/Terms"}
        release: {type: boolean, description: Releases the admission. Excludes `admission`}

    BatchDeletion:
      type: object
      required: [user]
      additionalProperties: false
      properties:
        user: {type: integer, minimum: 0}

    TerminalPage:
      type: object
      required: [terminals, next_user, is_stale, is_host_silent]
      properties:
        terminals: {type: array, items: {$ref: "#/components/schemas/TerminalState"}}
        next_user: {type: integer, nullable: true, description: The first_user of the next page. Any page can have fewer terminals than the limit}
        is_stale:
          description: A part is from a cache, and can omit terminals whose creation was confirmed
          type: boolean
        is_host_silent:
          description: A terminal host does not answer, so a filter can miss its suspensions
          type: boolean

    Availability:
      description: >-
        The time in which a minimum was owed is served_s, outage_s or, without a record, unknown_s.
        This is served_s over the sum of the first two, or null if both are 0
      type: number
      nullable: true

    IsUsageStale:
      description: >-
        This machine is cut off from the others or the registry, or is still copying the records.
        The answer can lack served, lost and owed time
      type: boolean

    UsageDay:
      type: object
      required: [date, availability, served_s, outage_s, unknown_s, outage_s_by_cause, downlink_bytes, uplink_bytes]
      properties:
        date: {type: string, format: date}
        availability: {$ref: "#/components/schemas/Availability"}
        served_s: {type: number}
        outage_s: {type: number}
        unknown_s: {type: number}
        outage_s_by_cause: {type: object, additionalProperties: {type: number}}
        downlink_bytes: {type: integer, format: int64}
        uplink_bytes: {type: integer, format: int64}

    TerminalUsage:
      type: object
      required: [user, name, fleet, from, to, days, outages, availability, served_s, outage_s, unknown_s, outage_s_by_cause, downlink_bytes, uplink_bytes, is_stale]
      properties:
        is_stale: {$ref: "#/components/schemas/IsUsageStale"}
        user: {type: integer}
        name: {type: string, nullable: true}
        fleet: {type: string, nullable: true}
        from: {type: string, format: date}
        to: {type: string, format: date}
        availability: {$ref: "#/components/schemas/Availability"}
        served_s: {type: number}
        outage_s: {type: number}
        unknown_s: {type: number}
        outage_s_by_cause: {type: object, additionalProperties: {type: number}}
        downlink_bytes: {type: integer, format: int64}
        uplink_bytes: {type: integer, format: int64}
        days: {type: array, items: {$ref: "#/components/schemas/UsageDay"}}
        outages:
          type: array
          items:
            type: object
            required: [start, start_s, duration_s, cause]
            properties:
              start: {type: string, format: date-time}
              start_s: {type: number}
              duration_s: {type: number}
              cause:
                type: string
                enum: [platform_down, no_coverage, suspended, access_node_failure, gateway_loss, fade,
                       signal_loss, missed_grant_map, grant_withdrawn, first_grant, coverage_return, other]

    FleetUsage:
      type: object
      required: [fleet, from, to, days, terminals, availability, served_s, outage_s, unknown_s, outage_s_by_cause, downlink_bytes, uplink_bytes, is_stale]
      properties:
        is_stale: {$ref: "#/components/schemas/IsUsageStale"}
        fleet: {type: string}
        from: {type: string, format: date}
        to: {type: string, format: date}
        availability: {$ref: "#/components/schemas/Availability"}
        served_s: {type: number}
        outage_s: {type: number}
        unknown_s: {type: number}
        outage_s_by_cause: {type: object, additionalProperties: {type: number}}
        downlink_bytes: {type: integer, format: int64}
        uplink_bytes: {type: integer, format: int64}
        days: {type: array, items: {$ref: "#/components/schemas/UsageDay"}}
        terminals:
          type: array
          items:
            type: object
            required: [user, name, fleet, availability, served_s, outage_s, unknown_s, outage_s_by_cause, downlink_bytes, uplink_bytes]
            properties:
              user: {type: integer}
              name: {type: string, nullable: true}
              fleet: {type: string, nullable: true}
              availability: {$ref: "#/components/schemas/Availability"}
              served_s: {type: number}
              outage_s: {type: number}
              unknown_s: {type: number}
              outage_s_by_cause: {type: object, additionalProperties: {type: number}}
              downlink_bytes: {type: integer, format: int64}
              uplink_bytes: {type: integer, format: int64}

    EnrolmentRequest:
      type: object
      required: [address]
      additionalProperties: false
      properties:
        address: {type: string, description: "Where the cluster sends the program's datagrams, as IPV4:PORT"}

    Enrolment:
      type: object
      required: [version, host, key, address, relays]
      properties:
        version: {type: integer}
        host: {type: integer, description: The outside_host of its terminals}
        key: {type: string, description: "The program's private key, which the cluster does not keep"}
        address: {type: string}
        relays: {type: array, items: {type: string}}

    Schedule:
      description: The arrays are columns with one element per unit range
      type: object
      required: [epoch, is_serving, users, beams, first_units, unit_counts, cqis, origins]
      properties:
        epoch: {type: integer, format: int64}
        is_serving: {type: boolean, description: False if the node was idle or renewed no grant}
        users: {$ref: "#/components/schemas/Integers"}
        beams: {$ref: "#/components/schemas/Integers"}
        first_units: {$ref: "#/components/schemas/Integers"}
        unit_counts: {$ref: "#/components/schemas/Integers"}
        cqis: {$ref: "#/components/schemas/Integers"}
        origins: {type: array, items: {$ref: "#/components/schemas/Origin"}}

    Verdict:
      description: Null before the end, and if the run ended with an error
      type: object
      nullable: true
      required: [result, directory, invalid_reasons, warnings, violations, min_rate_availability]
      properties:
        result: {type: string, enum: [pass, fail, invalid, not_checked]}
        directory: {type: string}
        invalid_reasons: {type: array, items: {type: string}}
        warnings: {type: array, items: {type: string}, description: What qualifies the result}
        violations: {type: object, additionalProperties: {type: integer}}
        min_rate_availability: {type: number, nullable: true}

    BookingId: {type: string, pattern: "^[0-9a-f]{16}$"}

    Waypoints:
      description: In order of time, up to 30 days ahead, and joined by great circles
      type: array
      minItems: 2
      maxItems: 64
      items:
        description: Has either time or time_s
        type: object
        required: [lat_deg, lon_deg]
        additionalProperties: false
        properties:
          time: {type: string, format: date-time}
          time_s: {type: number, minimum: 0}
          lat_deg: {$ref: "#/components/schemas/Latitude"}
          lon_deg: {$ref: "#/components/schemas/Longitude"}

    Itinerary:
      description: >-
        Either waypoints, or an area: a position with start or start_s, and end or end_s. A response
        has an area as two waypoints
      type: object
      additionalProperties: false
      properties:
        waypoints: {$ref: "#/components/schemas/Waypoints"}
        lat_deg: {$ref: "#/components/schemas/Latitude"}
        lon_deg: {$ref: "#/components/schemas/Longitude"}
        start: {type: string, format: date-time}
        start_s: {type: number, minimum: 0}
        end: {type: string, format: date-time}
        end_s: {type: number, minimum: 0}
        radius_km: {type: number, minimum: 1, maximum: 500, default: 10, description: How far off the terminal can be}
        delay_s: {type: number, minimum: 0, maximum: 172800, default: 0, description: How early or late it can be}

    Booking:
      type: object
      required: [id, user, state, reason, start, end, rank_time_s, terms, itinerary]
      properties:
        id: {$ref: "#/components/schemas/BookingId"}
        user: {type: integer}
        state: {type: string, enum: [scheduled, active, ended]}
        reason: {type: string, nullable: true, description: "`unprotected` if one failure can end the service somewhere on the way"}
        start: {type: string, format: date-time, description: "Includes delay_s, like end"}
        end: {type: string, format: date-time}
        rank_time_s: {type: number, description: When it was made or last changed}
        terms: {$ref: "#/components/schemas/Terms"}
        itinerary: {$ref: "#/components/schemas/Itinerary"}

    QuoteRequest:
      description: Has either a position or an itinerary. The terms have a minimum
      type: object
      required: [terms]
      additionalProperties: false
      properties:
        terms: {$ref: "#/components/schemas/Terms"}
        lat_deg: {$ref: "#/components/schemas/Latitude"}
        lon_deg: {$ref: "#/components/schemas/Longitude"}
        itinerary: {$ref: "#/components/schemas/Itinerary"}
        terminal_type: {type: string, description: By default the standard terminal}
        shadowing_db: {type: number, minimum: 0, maximum: 3, default: 3, description: The terminal's own lasting loss}

    QuotedBottleneck:
      description: What is full. For terms that fit, it is what limits max_count
      type: object
      nullable: true
      required: [kind, node, time_s]
      properties:
        kind: {type: string, enum: [downlink, uplink, cell, feeder, gateway]}
        node: {type: string, nullable: true}
        time_s: {type: number}

    Refusal:
      description: Why a booking is refused, in which tile and when
      type: object
      required: [reason, bottleneck, tile, lat_deg, lon_deg, time_s]
      properties:
        reason: {type: string, enum: [no_coverage, no_capacity, no_protection]}
        bottleneck: {$ref: "#/components/schemas/QuotedBottleneck"}
        tile: {type: integer}
        lat_deg: {type: number}
        lon_deg: {type: number}
        time_s: {type: number}

    Quote:
      type: object
      required: [fits, max_count, highest_rate_bps, reason, bottleneck, tile, lat_deg, lon_deg, time_s]
      properties:
        fits: {type: boolean}
        max_count: {type: integer, description: An estimate of how many terminals with these terms fit}
        highest_rate_bps: {type: integer, description: "An estimate of the highest min_rate_bps that fits for one, with the same other terms"}
        reason: {type: string, nullable: true, description: As that of a terminal}
        bottleneck: {$ref: "#/components/schemas/QuotedBottleneck"}
        tile: {type: integer, description: "The one that refuses, or else the one with the least room"}
        lat_deg: {type: number, description: Of the tile's centre}
        lon_deg: {type: number}
        time_s: {type: number, nullable: true, description: When the terms do not fit there. Null if they fit}

    Capacity:
      type: object
      required: [time_s, areas]
      properties:
        time_s: {type: number}
        areas:
          description: Each is the most loaded tile of an area about 400 km wide
          type: array
          items:
            type: object
            required: [tile, lat_deg, lon_deg, spare_rate_bps, used_share]
            properties:
              tile: {type: integer}
              lat_deg: {type: number}
              lon_deg: {type: number}
              spare_rate_bps: {type: integer, format: int64, description: "An estimate of the further open-ended minimums that its satellites carry, without any loss or fade margin. A quote tells what can be sold"}
              used_share: {type: number, description: "Of its satellites' capacity, by its own minimums, its neighbours and bookings. It includes a margin until requests have filled half of the area, and can then be lower for the same minimums"}

    WorstTiles:
      type: object
      required: [time_s, complete, tiles]
      properties:
        time_s: {type: number}
        complete: {type: boolean, description: False if a terminal host did not answer}
        tiles:
          type: array
          items:
            type: object
            required: [tile, position, region, problem, reason, user_count, example_user]
            properties:
              tile: {type: integer}
              position: {$ref: "#/components/schemas/Position"}
              region: {type: integer}
              problem: {type: string, enum: [suspended, unserved, refused, unanswered]}
              reason: {type: string, nullable: true, description: Of a refusal}
              user_count: {type: integer}
              example_user: {type: integer}

    TerminalState:
      type: object
      required: [time_s, user, population, admission, reason, min_rate_bps, demand_bps, lat_deg,
                 lon_deg, links, name, fleet]
      properties:
        time_s: {type: number}
        user: {type: integer}
        name: {type: string, nullable: true}
        fleet: {type: string, nullable: true}
        population: {type: string}
        terminal_type: {type: string, nullable: true, description: Null for the default terminal}
        admission:
          type: string
          enum: [inactive, requesting, refused, admitted, suspended, released, deleted]
        reason:
          description: Of the last refusal, such as no_capacity; or unprotected for a minimum that lacks a second access node where it is now
          type: string
          nullable: true
        min_rate_bps: {$ref: "#/components/schemas/Rate"}
        max_rate_bps: {$ref: "#/components/schemas/Rate"}
        min_uplink_bps: {$ref: "#/components/schemas/Rate"}
        max_uplink_bps: {$ref: "#/components/schemas/Rate"}
        priority: {type: integer}
        weight: {type: integer}
        max_links: {type: integer}
        protection: {type: string, enum: [shared, dedicated]}
        require_protection: {type: boolean}
        change_pending:
          description: A request for other terms awaits its answer. The terms here still apply
          type: boolean
        change_refusal:
          description: >-
            Why the last request for other terms was refused, such as no_capacity. commit_timeout
            decides nothing, so such a change stays change_pending and is repeated
          type: string
          nullable: true
        bottleneck:
          description: >-
            What is full at the terminal's position, while reason or change_refusal is no_capacity.
            Null for a generated user, and if an access node refused the reservation or the
            registry's leader changed during the request
          type: object
          nullable: true
          required: [kind, node, time_s]
          properties:
            kind: {type: string, enum: [downlink, uplink, cell, feeder, gateway]}
            node:
              description: The cell or gateway. Null for satellites, and for all gateways together
              type: string
              nullable: true
            time_s: {type: number, description: An instant of the forecast at which it is full}
        demand_bps: {type: integer, format: int64}
        uplink_demand_bps: {type: integer, format: int64}
        uplink_rate_bps:
          description: What the working grants can carry together on the uplink. A change causes no event
          type: integer
          format: int64
        lat_deg: {$ref: "#/components/schemas/Latitude"}
        lon_deg: {$ref: "#/components/schemas/Longitude"}
        is_stale:
          description: >-
            From a cache while the registry does not answer, so it can lack confirmed changes; or
            it shows an admission that the registry has not committed yet
          type: boolean
        is_host_silent:
          description: The terminal's host does not answer, so its links and a suspension are unknown
          type: boolean
        links: {type: array, maxItems: 3, items: {$ref: "#/components/schemas/Link"}}

    Link:
      description: The latest grant version of a link. A standby or an expired grant has no ranges
      type: object
      required: [access_node, name, beam, cqi, version, region, term, origin, rate_bps, expiry_s,
                 delay_ms, ranges]
      properties:
        access_node: {type: integer}
        name: {type: string}
        beam: {type: integer}
        cqi: {type: integer}
        version: {type: integer, format: int64, description: Never decreases for one access node}
        region: {type: integer}
        term: {type: integer, format: int64}
        origin: {$ref: "#/components/schemas/Origin"}
        rate_bps: {$ref: "#/components/schemas/Rate"}
        expiry_s:
          description: When the ranges end unless a grant map renews them. Null without ranges
          type: number
          nullable: true
        delay_ms:
          description: The one-way propagation delay between the terminal and the access node at time_s
          type: number
          nullable: true
        ranges:
          type: array
          items:
            description: A unit is block * 100 + slot
            type: object
            required: [first_unit, unit_count]
            properties:
              first_unit: {type: integer}
              unit_count: {type: integer}

    FaultRequest:
      description: The keys of a scenario's fault. Times are relative to the request
      type: object
      required: [action, target]
      additionalProperties: false
      properties:
        action:
          type: string
          enum: [kill, pause, cut, hold, clock_step, slow_disk, full_disk, rerequest, drain]
        target: {$ref: "#/components/schemas/Selectors"}
        except: {$ref: "#/components/schemas/Selectors"}
        duration_s: {type: number, nullable: true, description: Absent or null for a permanent fault}
        spread_s: {type: number}
        end_spread_s: {type: number}
        disk: {type: string, enum: [kept, empty], description: For kill}
        peer: {$ref: "#/components/schemas/Selectors"}
        direction: {type: string, enum: [both, in, out], description: "For cut, as is peer"}
        deliver_at_s: {type: number, description: For hold}
        offset_ms: {type: number, description: For clock_step}
        sync_ms: {type: number, description: For slow_disk}

    HostErrors:
      type: object
      description: Why a machine did not answer, by its name
      additionalProperties: {type: string}

    FaultList:
      type: object
      required: [faults, unreachable_hosts]
      properties:
        unreachable_hosts: {$ref: "#/components/schemas/HostErrors"}
        faults:
          type: array
          items:
            type: object
            required: [start_s, end_s, action, node]
            properties:
              start_s: {type: number}
              end_s: {type: number, nullable: true, description: Null until the fault has ended}
              action: {type: string}
              node: {type: string}

    Status:
      type: object
      required: [time_s, admitted_users, refused_users, min_rate_users, min_rate_users_served,
                 gateway_count, gateway_loads, down_nodes, down_hosts, has_registry_leader,
                 regions, network_version, is_partial, serving, reason,
                 unknown_users, min_rate_users_unknown, has_complete_counts]
      properties:
        time_s: {type: number}
        network_version: {type: string, description: The `version` of the current Network}
        is_partial: {type: boolean, description: "The cluster has other machines, whose nodes are absent from /metrics"}
        serving: {type: boolean, description: As in `skylease status`}
        reason: {type: string, nullable: true, description: Why `serving` is false}
        admitted_users: {type: integer, description: The committed admissions of all machines}
        unknown_users: {type: integer, description: Those of them that no terminal host reports}
        refused_users: {type: integer, description: Those of the terminal hosts that answered}
        min_rate_users: {type: integer}
        min_rate_users_served: {type: integer}
        min_rate_users_unknown: {type: integer}
        has_complete_counts: {type: boolean, description: "False if the counts are lower bounds, for lack of both a leader and a terminal host"}
        gateway_count: {type: integer}
        down_hosts: {type: array, items: {type: string}, description: The machines on which no node answers}
        has_registry_leader: {type: boolean, nullable: true, description: Null without a registry}
        gateway_loads:
          description: The gateways that have a capacity. One that is down has leased nothing
          type: array
          items:
            type: object
            required: [name, capacity_bps, leased_bps, floor_bps, is_full]
            properties:
              name: {type: string}
              capacity_bps: {type: integer, format: int64}
              leased_bps: {type: integer, format: int64}
              floor_bps: {type: integer, format: int64, description: The part for minimums and first units}
              is_full: {type: boolean, description: Access nodes ask for more than it has}
        down_nodes:
          description: The controllers, gateways and terminal hosts that did not answer
          type: array
          items: {type: string}
        regions: {type: array, items: {$ref: "#/components/schemas/RegionStatus"}}

    RegionStatus:
      type: object
      required: [region, leader, has_leader, has_spare_voter, has_gateway_contact, term, user_count, replicas]
      properties:
        region: {type: integer}
        leader: {type: string, nullable: true, description: Null unless it answered}
        has_leader: {type: boolean, description: Whether a replica that answered knows a leader}
        has_spare_voter:
          description: Whether a quorum remains after any one failure. Null if `leader` is
          type: boolean
          nullable: true
        has_gateway_contact:
          description: Whether a gateway has answered the leader within 3 s. Null if `leader` is
          type: boolean
          nullable: true
        term: {type: integer, format: int64, nullable: true, description: Null if no replica answered}
        user_count: {type: integer, nullable: true, description: Null if `leader` is}
        replicas:
          type: array
          items:
            type: object
            required: [name, site, state, term]
            properties:
              name: {type: string}
              site: {type: string}
              state: {type: string, enum: [leader, follower, recovering, down]}
              term: {type: integer, format: int64, nullable: true, description: Null if it is down}

    Timeline:
      type: object
      required: [restore_bounds_ms, seconds]
      properties:
        restore_bounds_ms: {$ref: "#/components/schemas/Integers"}
        seconds:
          type: array
          items:
            description: >-
              restore_counts has one count for each inclusive upper bound in restore_bounds_ms, and
              one for longer restores
            type: object
            required: [end_s, complete, min_rate_user_epochs, unserved_user_epochs, restore_counts]
            properties:
              end_s: {type: integer}
              complete: {type: boolean, description: False if the counts lack a terminal host}
              min_rate_user_epochs: {type: integer}
              unserved_user_epochs: {type: integer}
              restore_counts: {$ref: "#/components/schemas/Integers"}

    Network:
      type: object
      required: [scenario, version, start, duration_s, user_count, satellite_count, access_nodes,
                 gateways, payloads, terminal_types, populations, regions]
      properties:
        scenario: {type: string}
        version: {type: string, description: "Changes with the rest of this description, while the cluster runs"}
        start: {type: string, format: date-time}
        duration_s: {type: number}
        user_count: {type: integer}
        satellite_count: {type: integer, description: Includes retired satellites}
        access_nodes:
          description: Names by identifier. Satellites precede cells, except for those that `apply` has added
          type: array
          items: {type: string}
        gateways:
          type: array
          items:
            type: object
            required: [name, zone, position, capacity_bps]
            properties:
              name: {type: string}
              zone: {type: string}
              position: {$ref: "#/components/schemas/Position"}
              capacity_bps: {type: integer, format: int64, nullable: true, description: Null if unlimited}
        payloads:
          type: array
          items:
            type: object
            required: [name, beam_columns, beam_rows, bandwidth_mhz, zenith_snr_db, feeder_bps,
                       inter_satellite_links, access_nodes]
            properties:
              name: {type: string}
              beam_columns: {type: integer}
              beam_rows: {type: integer}
              bandwidth_mhz: {type: number}
              zenith_snr_db: {type: number}
              feeder_bps: {type: integer, format: int64, nullable: true, description: Null if unlimited}
              inter_satellite_links: {type: boolean}
              access_nodes: {$ref: "#/components/schemas/Integers"}
        terminal_types:
          type: array
          items:
            type: object
            required: [name, receive_gain_db, diameter_wavelengths]
            properties:
              name: {type: string}
              receive_gain_db: {type: number}
              diameter_wavelengths: {type: number}
        populations: {type: array, items: {$ref: "#/components/schemas/Population"}}
        regions:
          type: array
          items:
            type: object
            required: [centre, subscriber_count, tiles]
            properties:
              centre: {$ref: "#/components/schemas/Position"}
              subscriber_count: {type: integer}
              tiles:
                description: "[lat_deg, lon_deg, subscriber count] of each populated tile"
                type: array
                items: {type: array, items: {type: number}}

    Population:
      type: object
      required: [name, kind, first_user, count, min_rate_count, customer_hosts, external_area]
      properties:
        name: {type: string}
        kind: {type: string, enum: [fixed, ship, train]}
        first_user: {type: integer}
        count: {type: integer}
        min_rate_count: {type: integer}
        customer_hosts: {type: integer, description: "Positive only for the customers, whose count is 0"}
        external_area:
          description: Null unless the population is a pool
          type: object
          nullable: true
          required: [centre, radius_km]
          properties:
            centre: {$ref: "#/components/schemas/Position"}
            radius_km: {type: number}

    AccessNodeList:
      type: object
      required: [time_s, next_time_s, access_nodes]
      properties:
        time_s: {type: number, description: The time of each position}
        next_time_s: {type: number, description: The time of each next_position}
        access_nodes:
          type: array
          items:
            type: object
            required: [state, is_isolated, link_count, max_beam_load, position, next_position]
            properties:
              state: {type: string, enum: [up, down, not_started]}
              is_isolated:
                description: The node is up, and its probes or an injected cut show that it reaches no gateway
                type: boolean
              link_count: {type: integer}
              max_beam_load: {type: number, minimum: 0, maximum: 1}
              position: {$ref: "#/components/schemas/Position"}
              next_position: {$ref: "#/components/schemas/Position"}

    Beam:
      description: >-
        users, first_units, unit_counts and origins are columns with one element per range.
        occupied_units has the granted and quarantined units of every beam of the node
      type: object
      required: [time_s, occupied_units, users, first_units, unit_counts, origins]
      properties:
        time_s: {type: number}
        occupied_units: {$ref: "#/components/schemas/Integers"}
        users: {$ref: "#/components/schemas/Integers"}
        first_units: {$ref: "#/components/schemas/Integers"}
        unit_counts: {$ref: "#/components/schemas/Integers"}
        origins: {type: array, items: {$ref: "#/components/schemas/Origin"}}
