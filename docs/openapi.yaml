openapi: 3.1.0
info:
  title: allot
  version: "1"
  description: Any stable peer answers any call. docs/http.md explains tokens, TLS, limits and retries.
servers:
  - url: "{scheme}://{peer}"
    description: Any peer's URL, as `allot peers` shows it.
    variables:
      scheme: {enum: [https, http], default: http, description: Only a loopback address serves http.}
      peer: {default: "127.0.0.1:8001"}
security:
  - bearer: []
paths:
  /v1/tasks:
    get:
      operationId: tasks
      summary: Tasks in any state. Unfinished ones come first, oldest first, and then finished ones, newest first.
      description: >-
        Follow `next`, with the same filters, until it is missing. A task that finishes meanwhile
        may be listed twice.
      parameters:
        - $ref: "#/components/parameters/lane"
        - $ref: "#/components/parameters/job"
        - name: state
          in: query
          description: Only these states, such as `waiting,running`.
          schema: {type: string}
        - name: tag
          in: query
          description: Only tasks that have this tag, as `NAME=VALUE`.
          schema: {type: string}
        - name: finished_since_ms
          in: query
          description: Leaves out the tasks that finished before this time.
          schema: {type: integer}
        - name: fold
          in: query
          description: Lets one task stand for other waiting items of its job. The page's `folded` names them.
          schema: {type: boolean, default: false}
        - name: brief
          in: query
          description: Lets results come without their `request`, which may be large.
          schema: {type: boolean, default: false}
        - name: host
          in: query
          description: Only tasks that run on this machine, or got their result from it.
          schema: {type: string}
        - name: key
          in: query
          description: Only the task that has this key, in each lane.
          schema: {type: string}
        - name: after
          in: query
          description: The last page's `next`.
          schema: {type: string}
        - name: limit
          in: query
          description: The most tasks in the page.
          schema: {type: integer, minimum: 1, maximum: 1000, default: 100}
      responses:
        "200":
          description: A page.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/TaskPage"}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: submit
      summary: Submit tasks. Outcomes come back in the same order.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [tasks]
              properties:
                tasks:
                  type: array
                  maxItems: 10000
                  items: {$ref: "#/components/schemas/TaskRequest"}
                parts:
                  type: array
                  maxItems: 100000
                  items: {$ref: "#/components/schemas/OpenPart"}
                array:
                  type: string
                  description: "Up to 10,000 indexes under 1,000,000, such as `1,5-99:2`. The request's one task then stands for an element for each, and gets one outcome for them all."
      responses:
        "200":
          description: Every task is accepted or a duplicate.
          headers:
            Server-Timing:
              description: >-
                The ms until the first shard had stored its tasks. `http` is for reading the request,
                `turn` for getting this peer's protocol thread, `gateway` for checks and jobs' records,
                `link` for the way to the shard's owner and back, and `owner` for the commit.
                `total` lasts until the answer. A result's `slow_start` begins at the owner.
              schema: {type: string}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Outcomes"}
        default:
          description: >-
            With `tasks`, at least one is in conflict (409), refused (400, 409, 429, 503) or unknown (503).
            Without, the request failed as a whole.
          content:
            application/json:
              schema:
                anyOf:
                  - $ref: "#/components/schemas/Outcomes"
                  - $ref: "#/components/schemas/Failure"
  /v1/tasks/{id}:
    get:
      operationId: task
      summary: One task. 404 only if it surely does not exist.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/wait"
      responses:
        "200": {$ref: "#/components/responses/Task"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/tasks/{id}/cancel:
    post:
      operationId: cancel
      summary: Cancel a task, unless it already has a result.
      description: A task with a long grace period may still be running in the answer, after 15 s. The cancel stands.
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200": {$ref: "#/components/responses/Task"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/tasks/{id}/signal:
    post:
      operationId: signal
      summary: Send a signal to a running task.
      description: The answer is 409 if the task is not running. After a 503 the signal may have arrived.
      parameters:
        - $ref: "#/components/parameters/id"
        - $ref: "#/components/parameters/seen"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/TaskSignal"}
      responses:
        "200": {$ref: "#/components/responses/Task"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/tasks/{id}/revision:
    get:
      operationId: taskRevision
      summary: What a signal to a running task names, so that it arrives once and in order.
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200": {$ref: "#/components/responses/Seen"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/tasks/{id}/requeue:
    post:
      operationId: requeue
      summary: Stop an attempt of a `requeueable` task, which then waits to start again.
      description: It is safe to repeat, as it never stops a later attempt.
      parameters:
        - $ref: "#/components/parameters/id"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [attempt]
              properties:
                attempt: {type: integer, minimum: 1}
      responses:
        "200": {$ref: "#/components/responses/Task"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/tasks/{id}/exec:
    post:
      operationId: exec
      summary: Run a command inside a running task.
      description: >-
        The request needs the header `Upgrade: allot-exec`. Nothing runs until the client sends a
        start frame, so it is safe to repeat. docs/http.md describes the frames.
      parameters:
        - $ref: "#/components/parameters/id"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [command]
              properties:
                command: {type: array, items: {type: string}, minItems: 1}
                env: {type: object, additionalProperties: {type: string}}
                cwd: {type: string}
                terminal:
                  type: object
                  additionalProperties: false
                  required: [rows, columns]
                  properties:
                    rows: {type: integer, minimum: 1, maximum: 65535}
                    columns: {type: integer, minimum: 1, maximum: 65535}
      responses:
        "101":
          description: The connection now carries the command's frames.
        default: {$ref: "#/components/responses/Failure"}
  /v1/tasks/{id}/why:
    get:
      operationId: why
      summary: Why a task is in its state.
      parameters:
        - $ref: "#/components/parameters/id"
      responses:
        "200":
          description: The reason.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Explanation"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/tasks/{id}/output:
    get:
      operationId: output
      summary: A piece of what an attempt printed. Ask again from its end until `ended`.
      parameters:
        - $ref: "#/components/parameters/id"
        - name: attempt
          in: query
          description: The latest if left out.
          schema: {type: integer}
        - name: offset
          in: query
          description: The first byte wanted; 0 if left out.
          schema: {type: integer}
        - name: stream
          in: query
          schema: {enum: [stdout, stderr], default: stdout}
        - name: wait
          in: query
          description: Holds the reply, for 5s at most, while a running task has printed nothing new.
          schema: {type: string}
        - name: reader
          in: query
          description: >-
            The caller has every byte before `offset` and wants every one after it. For the next
            minute, the task waits where its peer would otherwise drop some.
          schema: {type: boolean, default: false}
        - name: ahead
          in: query
          description: How many of the bytes before `offset` a reader still lacks; 0 if left out.
          schema: {type: integer}
        - name: raw
          in: query
          description: >-
            Gives the bytes as the body, and the other fields as the headers `Allot-Attempt`,
            `Allot-Offset`, `Allot-Ended` and `Allot-File`, which is percent-encoded.
          schema: {type: boolean, default: false}
      responses:
        "200":
          description: The piece.
          content:
            application/octet-stream: {}
            application/json:
              schema: {$ref: "#/components/schemas/Output"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/conflicts:
    post:
      operationId: conflicts
      summary: Which of these tasks have a key that belongs to a different task. It stores nothing.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [tasks]
              properties:
                tasks:
                  type: array
                  maxItems: 10000
                  items: {$ref: "#/components/schemas/TaskRequest"}
      responses:
        "200":
          description: Their places in `tasks`, counted from 0.
          content:
            application/json:
              schema:
                type: object
                required: [conflicts]
                properties:
                  conflicts: {type: array, items: {type: integer}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/jobs:
    get:
      operationId: jobs
      summary: How many of each job's tasks are in each state.
      description: The newest jobs come on the first page, and each page is sorted by lane and name. Just after an upgrade from 0.8.0, pages go by name.
      parameters:
        - $ref: "#/components/parameters/lane"
        - $ref: "#/components/parameters/job"
        - {name: state, in: query, description: "Only jobs in these states, with commas. A job that has just ended may take a moment to be listed under its new state.", schema: {type: string}}
        - {name: limit, in: query, description: The most jobs on a page., schema: {type: integer, minimum: 1, maximum: 1000, default: 1000}}
        - {name: paged, in: query, deprecated: true, description: "It has no effect, as every list comes in pages.", schema: {type: boolean, default: false}}
        - {name: after, in: query, description: The last page's `next`., schema: {type: string}}
      responses:
        "200": {$ref: "#/components/responses/Jobs"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/jobs/cancel:
    post:
      operationId: cancelJob
      summary: Cancel what is unfinished of a job.
      description: A large job's tasks may still count as waiting in the answer. They never start. Tasks with a long grace period may still count as running. It needs a revision if the job was cancelled and then rerun.
      parameters:
        - $ref: "#/components/parameters/seen"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [lane, job]
              properties:
                lane: {type: string}
                job: {type: string}
                only_waiting: {type: boolean, default: false, description: "Spares the tasks that have started, and leaves the job open. The answer comes once none of the others waits."}
                tasks: {type: array, items: {type: string}, description: "With `only_waiting`, the ids of up to 10,000 of its tasks, which alone are meant."}
      responses:
        "200": {$ref: "#/components/responses/Jobs"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/jobs/change:
    post:
      operationId: changeJob
      summary: Hold or release a job, or set its priority or its limits.
      description: The answer comes once the change is in force on every shard. After a 503 it may be in force on some; repeat the call.
      parameters:
        - $ref: "#/components/parameters/seen"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/JobChange"}
      responses:
        "200": {$ref: "#/components/responses/Jobs"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/jobs/revision:
    get:
      operationId: jobRevision
      summary: What a change of the job names, so that a late copy undoes nothing. A name with no job has one too.
      parameters:
        - {name: lane, in: query, required: true, description: The job's own lane., schema: {type: string}}
        - {name: job, in: query, required: true, description: Its name., schema: {type: string}}
      responses:
        "200":
          $ref: "#/components/responses/Seen"
        default: {$ref: "#/components/responses/Failure"}
  /v1/jobs/close:
    post:
      operationId: closeJob
      summary: Say that no more tasks are to come.
      parameters:
        - $ref: "#/components/parameters/seen"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/JobClose"}
      responses:
        "200": {$ref: "#/components/responses/Jobs"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/jobs/rerun:
    post:
      operationId: rerunJob
      summary: Run some of an ended job's tasks again, as a new job.
      description: Repeat the call with `cursor` until the answer has no `next`. Any call is safe to repeat.
      parameters:
        - $ref: "#/components/parameters/seen"
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/JobRerun"}
      responses:
        "200":
          description: How far it has got.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/RerunProgress"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/jobs/{id}:
    get:
      operationId: job
      summary: One job, by its id.
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
      responses:
        "200":
          description: The job.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Job"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/spare-ids/{id}:
    get:
      operationId: jobWithSpareId
      summary: The job that has this among its spare ids.
      parameters:
        - {name: id, in: path, required: true, schema: {type: integer}}
      responses:
        "200":
          description: The job.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Job"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/files:
    get:
      operationId: fileUsage
      summary: What a lane keeps in the file store. files.md explains these calls.
      parameters:
        - {name: lane, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: Its use and quota.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/FileUsage"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/files/sets/{digest}:
    put:
      operationId: putFileSet
      summary: Stores the list of a set of files.
      parameters:
        - $ref: "#/components/parameters/digest"
        - {name: lane, in: query, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/FileSet"}
      responses:
        "200":
          description: The pieces that the lane still lacks.
          content:
            application/json:
              schema: {type: object, required: [missing], properties: {missing: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Failure"}
    get:
      operationId: fileSet
      summary: The list of a set of files.
      parameters:
        - $ref: "#/components/parameters/digest"
        - {name: lane, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: The very bytes of the `FileSet` that was put.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Failure"}
  /v1/files/pieces/{digest}:
    put:
      operationId: putFilePiece
      summary: Stores up to 4 MiB of a file.
      parameters:
        - $ref: "#/components/parameters/digest"
        - {name: lane, in: query, required: true, schema: {type: string}}
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        "200":
          description: It is stored.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Failure"}
    get:
      operationId: filePiece
      summary: A piece of a file.
      parameters:
        - $ref: "#/components/parameters/digest"
        - {name: lane, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: Its bytes.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Failure"}
  /v1/results:
    get:
      operationId: results
      summary: Finished tasks. Following `next` yields each exactly once.
      parameters:
        - $ref: "#/components/parameters/lane"
        - $ref: "#/components/parameters/job"
        - name: after
          in: query
          description: An earlier page's `next`. 410 if it is older than the results kept.
          schema: {type: string}
        - $ref: "#/components/parameters/wait"
      responses:
        "200":
          description: A page, perhaps empty.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ResultPage"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/lanes:
    get:
      operationId: lanes
      summary: The weight tree.
      responses:
        "200": {$ref: "#/components/responses/Lanes"}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: setLanes
      summary: Replace the weight tree, whole or not at all.
      parameters:
        - $ref: "#/components/parameters/revision"
        - name: force
          in: query
          description: Remove lanes even if they have unfinished tasks or tokens. Without it, that is a conflict.
          schema: {type: boolean}
      requestBody: {$ref: "#/components/requestBodies/Lanes"}
      responses:
        "200": {$ref: "#/components/responses/Lanes"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/lanes/preview:
    post:
      operationId: previewLanes
      summary: Answer as replacing the weight tree would, and change nothing.
      parameters:
        - name: force
          in: query
          description: Remove lanes even if they have unfinished tasks or tokens. Without it, that is a conflict.
          schema: {type: boolean}
      requestBody: {$ref: "#/components/requestBodies/Lanes"}
      responses:
        "200": {$ref: "#/components/responses/Lanes"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/peers:
    get:
      operationId: peers
      summary: The members of this peer's view.
      responses:
        "200":
          description: The members.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Peers"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/targets:
    get:
      operationId: targets
      summary: The peers, for the HTTP service discovery of Prometheus.
      responses:
        "200":
          description: One group for each peer.
          content:
            application/json:
              schema:
                type: array
                items:
                  type: object
                  required: [targets, labels]
                  properties:
                    targets: {type: array, items: {type: string}}
                    labels: {type: object, additionalProperties: {type: string}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/keys:
    get:
      operationId: keys
      summary: The pool keys that the answering peer accepts. It uses the first.
      responses:
        "200":
          description: The keys' ids, which are not secret.
          content:
            application/json:
              schema:
                type: object
                required: [keys]
                properties:
                  keys: {type: array, items: {type: string}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/ledger:
    get:
      operationId: ledger
      summary: An audit of the ledger, in slot-milliseconds.
      responses:
        "200":
          description: The audit.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/LedgerReport"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/status:
    get:
      operationId: status
      summary: The pool as this peer sees it. Answers before the peer is ready, too.
      responses:
        "200":
          description: The status.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/PoolStatus"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/usage:
    get:
      operationId: usage
      summary: Slot-time due and received, for each lane.
      parameters:
        - name: since
          in: query
          description: How far back, such as 10m; 1h if left out.
          schema: {type: string}
        - name: steps
          in: query
          description: Into how many equal parts to cut that time; 1 if left out.
          schema: {type: integer, minimum: 1, maximum: 120}
      responses:
        "200":
          description: The usage.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Usage"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/charges:
    get:
      operationId: charges
      summary: What finished tasks were charged, for up to a year back.
      description: >-
        It covers whole days in UTC, and whole months where a day is more than 35 days ago. The
        reply says which.
      parameters:
        - $ref: "#/components/parameters/lane"
        - name: by
          in: query
          schema: {enum: [lane, job, submitter], default: lane}
        - name: since
          in: query
          description: The first day, as a date such as 2027-01-31 or a time ago; 30d if left out.
          schema: {type: string}
        - name: until
          in: query
          description: The last day, given in the same way; today if left out.
          schema: {type: string}
      responses:
        "200":
          description: The sums.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Charges"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/demand:
    get:
      operationId: demand
      summary: The waiting tasks that more machines would let start. It needs a token for the whole pool.
      responses:
        "200":
          description: The tasks, counted by what each needs of a peer.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Demand"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/waits:
    get:
      operationId: waits
      summary: Waits from acceptance to the first start, for each lane and group.
      description: With no parameter, it covers the last 5 to 10 minutes and has no `history`.
      parameters:
        - $ref: "#/components/parameters/lane"
        - name: since
          in: query
          description: How far back, up to 7d; 10m if left out. It is widened to whole minutes, or beyond 2h to whole hours.
          schema: {type: string}
      responses:
        "200":
          description: The waits.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Waits"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/revision:
    get:
      operationId: revision
      summary: The count of changes to lanes, tokens and cordons.
      responses:
        "200":
          description: The latest revision.
          content:
            application/json:
              schema:
                type: object
                required: [revision]
                properties:
                  revision: {type: integer}
        default: {$ref: "#/components/responses/Failure"}
  /v1/rights:
    get:
      operationId: rights
      summary: What the caller's token may do.
      responses:
        "200":
          description: Its rights.
          content:
            application/json:
              schema:
                type: object
                required: [may_change]
                properties:
                  may_change: {type: boolean, description: "It may submit, change and cancel work in the lanes that it sees."}
                  lane: {type: string, description: "The lane or group whose jobs its tasks may name. It is empty for the whole pool."}
        default: {$ref: "#/components/responses/Failure"}
  /v1/tokens:
    get:
      operationId: tokens
      summary: Teams' tokens, without their secrets.
      responses:
        "200": {$ref: "#/components/responses/Tokens"}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: addToken
      summary: Make a token for a lane and the lanes under it.
      parameters:
        - $ref: "#/components/parameters/revision"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              required: [name]
              properties:
                name: {type: string}
                lane: {type: string, description: "A read-only token or a join token may have none, and is then for the whole pool."}
                worker: {$ref: "#/components/schemas/WorkerBounds"}
                read_only: {type: boolean, description: It can neither submit nor cancel.}
                expires_in: {type: string, description: "How long it lasts, such as `90d`; for good if left out."}
                account: {type: string, description: "The Unix account that its tasks run under, on peers that allow it."}
      responses:
        "200":
          description: The token, with its secret, shown only this once.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Token"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/tokens/{name}:
    delete:
      operationId: revokeToken
      summary: Revoke a token. Answers with those that are left.
      parameters:
        - $ref: "#/components/parameters/revision"
        - name: name
          in: path
          required: true
          schema: {type: string}
      responses:
        "200":
          description: The token is revoked.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Revocation"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/workers/{peer}:
    delete:
      operationId: revokeWorker
      summary: Shut out a worker that joined by token.
      parameters:
        - $ref: "#/components/parameters/revision"
        - name: peer
          in: path
          required: true
          description: Its id or address, or a host for all its workers.
          schema: {type: string}
      responses:
        "200":
          description: Its credential has ended.
          content:
            application/json:
              schema:
                type: object
                required: [join_tokens]
                properties:
                  join_tokens: {type: array, items: {type: string}, description: Those that the workers joined with.}
        default: {$ref: "#/components/responses/Failure"}
  /v1/workers/{peer}/drain:
    post:
      operationId: drainWorker
      summary: Drain a worker, which serves no API itself.
      parameters:
        - name: peer
          in: path
          required: true
          description: Its id, address or host.
          schema: {type: string}
        - name: within
          in: query
          description: It is gone by then, such as `30s`.
          schema: {type: string}
      responses:
        "200":
          description: It has begun to drain.
          content:
            application/json:
              schema:
                type: object
                required: [message]
                properties:
                  message: {type: string}
        default: {$ref: "#/components/responses/Failure"}
  /v1/admin-token:
    post:
      operationId: replaceAdminToken
      summary: End the admin token, and make a new one. The operator's token may do it too.
      parameters:
        - $ref: "#/components/parameters/revision"
      responses:
        "200":
          description: The new admin token, shown only this once.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/NewAdminToken"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/init:
    post:
      operationId: init
      summary: Found the pool, once. Needs the operator token, which derives from the pool key.
      parameters:
        - name: shards
          in: query
          description: Shards of the task store, fixed for good; 64 if left out.
          schema: {type: integer, minimum: 1, maximum: 1024}
      requestBody: {$ref: "#/components/requestBodies/Lanes"}
      responses:
        "200":
          description: The admin token, shown only this once.
          content:
            application/json:
              schema:
                type: object
                required: [token]
                properties:
                  token: {type: string}
        default: {$ref: "#/components/responses/Failure"}
  /v1/recover:
    post:
      operationId: recover
      summary: Say what a forced recovery could lose and, if confirmed, force it. A peer that is cut off takes only the pool key for it.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                shard: {type: integer, description: Membership is meant if it is left out.}
                confirm: {type: boolean, default: false}
                peer: {type: string, description: The answer is 412 unless the status shows this peer.}
                epoch: {type: integer, description: The answer is 412 unless the status shows this epoch.}
      responses:
        "200": {$ref: "#/components/responses/Notice"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/cordon:
    post:
      operationId: cordon
      summary: The peer stays a member and starts nothing new, also after a restart. It may be down now.
      parameters:
        - $ref: "#/components/parameters/revision"
      requestBody: {$ref: "#/components/requestBodies/NamedPeer"}
      responses:
        "200": {$ref: "#/components/responses/ChangedPeers"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/uncordon:
    post:
      operationId: uncordon
      summary: The peer takes new tasks again.
      parameters:
        - $ref: "#/components/parameters/revision"
      requestBody: {$ref: "#/components/requestBodies/NamedPeer"}
      responses:
        "200": {$ref: "#/components/responses/ChangedPeers"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/upgrade:
    get:
      operationId: upgrade
      summary: The peers' releases, and the level that they have agreed on.
      responses:
        "200":
          description: The state of the upgrade.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Upgrade"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/upgrade/finish:
    post:
      operationId: finishUpgrade
      summary: Raises the agreed level for good. It is a conflict while a member cannot speak the next, and does nothing if there is none.
      parameters:
        - $ref: "#/components/parameters/revision"
      responses:
        "200":
          description: The state after it.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Upgrade"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/resume:
    get:
      operationId: pause
      summary: Says how the pool has gone back in time, if it waits to be resumed. GET /v1/jobs lists the jobs that would go on.
      responses:
        "200":
          description: The pause.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Pause"}
        default: {$ref: "#/components/responses/Failure"}
    post:
      operationId: resume
      summary: Lets the pool start tasks and take teams' tokens again. It is a conflict while a restore is unfinished, or if the pool has gone back again since the pause was read.
      parameters:
        - $ref: "#/components/parameters/revision"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [pause]
              properties:
                pause: {type: integer, description: The id of the pause that the caller has read.}
                first_job_id: {type: integer, minimum: 1, description: "Job ids go on from here. It must be above every id that the pool ever gave, and a shard that has a job with such an id keeps its own numbers."}
                min_fence: {type: integer, minimum: 1, maximum: 2000000000, description: The least ALLOT_FENCE for the tasks that went back.}
      responses:
        "200":
          description: The state after it.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Pause"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/forget:
    post:
      operationId: forget
      summary: Declares a disk lost, so that no shard waits for it. No member may have it.
      parameters:
        - $ref: "#/components/parameters/revision"
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [disk]
              properties:
                disk: {type: string, description: "Its id, as the list of peers or the status gives it."}
      responses:
        "200": {$ref: "#/components/responses/Notice"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/restart:
    post:
      operationId: restart
      summary: Peers finish their tasks and exit, as many at once as is safe, for their service managers to start them again.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/StopRequest"}
      responses:
        "200":
          description: The peers that have asked for leave to stop, and are not back yet.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Stops"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/stop:
    post:
      operationId: stop
      summary: The same, but they stay down. With `all`, the whole pool stops together.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/StopRequest"}
      responses:
        "200":
          description: The peers that have asked for leave to stop, and are not back yet.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Stops"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/stops/cancel:
    post:
      operationId: cancelStops
      summary: Calls off stops that are not yet granted, and stops waiting for peers that are away.
      requestBody:
        required: true
        content:
          application/json:
            schema: {$ref: "#/components/schemas/StopRequest"}
      responses:
        "200":
          description: The peers that have asked for leave to stop, and are not back yet.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Stops"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/stops:
    get:
      operationId: stops
      summary: How far stops and restarts are, and what holds them up.
      parameters:
        - name: disk
          in: query
          description: Lists only the peer with this disk. After `/v1/stop`, that peer itself answers for 5 s after it has left.
          schema: {type: string}
      responses:
        "200":
          description: The peers that have asked for leave to stop, and are not back yet.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/Stops"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/audit:
    get:
      operationId: audit
      summary: Who changed or cancelled what, oldest first.
      parameters:
        - $ref: "#/components/parameters/lane"
        - name: by
          in: query
          description: A token's name, `(admin)`, or `(operator)` for the pool key.
          schema: {type: string}
        - name: action
          in: query
          description: An action such as `job.cancel`, or the part before its dot.
          schema: {type: string}
        - name: subject
          in: query
          description: A task, job, token, host, disk or shard.
          schema: {type: string}
        - name: since
          in: query
          description: A date such as 2027-01-31, or a time ago.
          schema: {type: string}
        - name: until
          in: query
          description: The last day, or a time ago.
          schema: {type: string}
        - name: after
          in: query
          description: The `next` of the last page.
          schema: {type: string}
      responses:
        "200":
          description: A page, which may be empty though more follow.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/AuditPage"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/backup:
    get:
      operationId: backupHead
      summary: The pool's id, lanes, tokens and cordons. A backup keeps the reply that it reads after all shards.
      responses:
        "200":
          description: The head of a backup.
          content:
            application/json:
              schema: {$ref: "#/components/schemas/BackupHead"}
        default: {$ref: "#/components/responses/Failure"}
  /v1/backup/{pool}/shards/{shard}:
    get:
      operationId: backupPage
      summary: A page of a snapshot of one shard. After a 410, begin that shard again.
      parameters:
        - {name: pool, in: path, required: true, schema: {type: string}}
        - {name: shard, in: path, required: true, schema: {type: integer}}
        - name: after
          in: query
          description: The `next` of the last page. Without it, the call takes a new snapshot.
          schema: {type: string}
        - name: files
          in: query
          description: Whether to give the `objects` that the page names. A pool with a file store requires it.
          schema: {type: boolean}
        - {name: deflated, in: query, description: Whether to give `deflated` in place of `rows`., schema: {type: boolean}}
      responses:
        "200":
          description: The page.
          content:
            application/json:
              schema: {oneOf: [{$ref: "#/components/schemas/BackupPage"}, {$ref: "#/components/schemas/DeflatedPage"}]}
        default: {$ref: "#/components/responses/Failure"}
  /v1/backup/leases/{lease}:
    put:
      operationId: takeBackupLease
      summary: Keeps the file store from deleting anything for two minutes.
      parameters:
        - {name: lease, in: path, required: true, description: A random UUID., schema: {type: string}}
      responses:
        "200":
          description: It is taken or renewed, unless the store is too slow.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Failure"}
    delete:
      operationId: endBackupLease
      summary: Ends that early.
      parameters:
        - {name: lease, in: path, required: true, schema: {type: string}}
      responses:
        "200":
          description: It has ended.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Failure"}
  /v1/backup/objects:
    get:
      operationId: backupObject
      summary: An object that a backup names. Output that the store lacks is read from its peer.
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}}
      responses:
        "200":
          description: Its bytes. The answer is 404 if there is no sound copy.
          content:
            application/octet-stream:
              schema: {type: string, format: binary}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: putBackupObject
      summary: Puts it back, whatever its lane's quota.
      parameters:
        - {name: key, in: query, required: true, schema: {type: string}}
        - {name: pool, in: query, required: true, description: That of the backup's head., schema: {type: string}}
      requestBody:
        required: true
        content:
          application/octet-stream:
            schema: {type: string, format: binary}
      responses:
        "200":
          description: It is stored.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Failure"}
  /v1/backup/objects/missing:
    post:
      operationId: missingBackupObjects
      summary: Says which objects the file store lacks. It takes an empty store, and answers 409 if the peer has none, or a third pool's.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [pool, digests]
              properties:
                pool: {type: string, description: That of the backup's head.}
                digests: {type: object, maxProperties: 100, additionalProperties: {type: string}, description: The SHA-256 of each object by its key.}
      responses:
        "200":
          description: Their keys.
          content:
            application/json:
              schema: {type: object, required: [missing], properties: {missing: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/backup/objects/filled:
    post:
      operationId: filledBackupObjects
      summary: Says that all of a backup's objects are put. A store that was empty serves no task until then.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [pool], properties: {pool: {type: string, description: That of the backup's head.}}}
      responses:
        "200":
          description: The store is in use.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Failure"}
  /v1/backup/objects/small:
    post:
      operationId: smallBackupObjects
      summary: Those of these objects that the store or a peer has in at most 32 KiB.
      requestBody:
        required: true
        content:
          application/json:
            schema: {type: object, required: [keys], properties: {keys: {type: array, maxItems: 100, items: {type: string}}}}
      responses:
        "200":
          description: The bytes of each by its key, and the keys of output that its peer has `dropped` for good. The others must be asked for alone.
          content:
            application/json:
              schema: {type: object, required: [objects, dropped], properties: {objects: {type: object, additionalProperties: {type: string, contentEncoding: base64}}, dropped: {type: array, items: {type: string}}}}
        default: {$ref: "#/components/responses/Failure"}
    put:
      operationId: putSmallBackupObjects
      summary: Puts several back at once.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [pool, objects]
              properties:
                pool: {type: string, description: That of the backup's head.}
                objects: {type: object, maxProperties: 100, additionalProperties: {type: string, contentEncoding: base64}, description: The bytes of each by its key.}
      responses:
        "200":
          description: They are stored.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Failure"}
  /v1/backup/saved:
    post:
      operationId: backupSaved
      summary: Says that a backup is safe on a disk, so that the pool may give up the files that it keeps for one of 0.8.0.
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                with_files: {type: boolean, description: The backup holds its objects. Otherwise the call does nothing.}
      responses:
        "200":
          description: It is noted.
          content:
            application/json:
              schema: {type: object}
        default: {$ref: "#/components/responses/Failure"}
  /v1/restore:
    post:
      operationId: restore
      summary: Founds a pool whose shards wait for a backup's pages. It needs the operator token.
      parameters:
        - {name: taken_at_ms, in: query, description: That of the head that the backup read first. The lost span begins there., schema: {type: integer}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [state]
              properties:
                state: {type: string, contentEncoding: base64}
      responses:
        "200":
          description: The backup's id.
          content:
            application/json:
              schema: {type: object, required: [backup], properties: {backup: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/refill:
    post:
      operationId: refill
      summary: Gives up the disks that these shards wait for, and has them wait for a backup's pages.
      parameters:
        - {name: taken_at_ms, in: query, description: As for a restore., schema: {type: integer}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [state, shards]
              properties:
                state: {type: string, contentEncoding: base64}
                shards: {type: array, items: {type: integer}}
      responses:
        "200":
          description: The backup's id.
          content:
            application/json:
              schema: {type: object, required: [backup], properties: {backup: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/restore/{backup}/shards/{shard}:
    post:
      operationId: restorePage
      summary: Stores a page, if it is the shard's next.
      parameters:
        - {name: backup, in: path, required: true, schema: {type: string}}
        - {name: shard, in: path, required: true, schema: {type: integer}}
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [rows]
              properties:
                rows: {type: string, contentEncoding: base64}
      responses:
        "200":
          description: How many pages the shard has, or 2147483647 if its restore has finished.
          content:
            application/json:
              schema: {type: object, required: [pages], properties: {pages: {type: integer}, missing_keys: {type: array, items: {type: string}, description: The pool keys that sealed the page's secrets and that the peer lacks.}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/restore/{backup}/finish:
    post:
      operationId: finishRestore
      summary: Lets the shards serve, if each has all its pages.
      parameters:
        - {name: backup, in: path, required: true, schema: {type: string}}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                leaves_store: {type: boolean, description: A file store that is being filled stays away. Otherwise it now serves.}
      responses:
        "200":
          description: The backup's id.
          content:
            application/json:
              schema: {type: object, required: [backup], properties: {backup: {type: string}}}
        default: {$ref: "#/components/responses/Failure"}
  /v1/drain:
    post:
      operationId: drain
      summary: The answering peer finishes its tasks, waits until peers that stay hold its data, leaves and exits.
      parameters:
        - name: within
          in: query
          description: The peer is gone after this time, such as `30s`. It stops the tasks that would take longer.
          schema: {type: string}
      requestBody:
        content:
          application/json:
            schema:
              type: object
              additionalProperties: false
              properties:
                peer: {type: string, description: The answer is 412 unless the status shows this peer.}
      responses:
        "200": {$ref: "#/components/responses/Notice"}
        default: {$ref: "#/components/responses/Failure"}
  /healthz:
    get:
      operationId: health
      summary: The process serves HTTP.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
  /readyz:
    get:
      operationId: readiness
      summary: The peer is a member, has caught up, and is not about to stop.
      security: []
      responses:
        "200": {$ref: "#/components/responses/Probe"}
        default: {$ref: "#/components/responses/Failure"}
  /metrics:
    get:
      operationId: metrics
      summary: Prometheus metrics.
      responses:
        "200":
          description: The text format, version 0.0.4.
          content:
            text/plain:
              schema: {type: string}
        default: {$ref: "#/components/responses/Failure"}
components:
  securitySchemes:
    bearer: {type: http, scheme: bearer}
  parameters:
    digest: {name: digest, in: path, required: true, description: "The SHA-256 of its bytes, in small hex digits.", schema: {type: string}}
    seen:
      name: revision
      in: query
      description: The job's or task's revision. The answer is 412 if the call could undo what was done since that was read.
      schema: {type: string}
    revision:
      name: revision
      in: query
      description: Apply the change only to this revision, and answer 412 if the pool has moved on.
      schema: {type: integer, minimum: 0}
    id:
      name: id
      in: path
      required: true
      description: A task's id, or a key that has a colon, such as `JOB:ITEM`. 409 if several of the token's lanes have that key.
      schema: {type: string}
    lane:
      name: lane
      in: query
      description: This lane and those under it. All that the token may see if left out.
      schema: {type: string}
    job:
      name: job
      in: query
      description: Only this job.
      schema: {type: string}
    wait:
      name: wait
      in: query
      description: How long to hold the reply for a result, such as 500ms, 30s or 2m.
      schema: {type: string}
  requestBodies:
    NamedPeer:
      required: true
      content:
        application/json:
          schema:
            type: object
            additionalProperties: false
            required: [peer]
            properties:
              peer: {type: string, description: "Its host, id, address or URL. A host stands for all its peers."}
    Lanes:
      required: true
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Lanes"}
  responses:
    Seen:
      description: The latest revision, which is text that only the pool reads.
      content:
        application/json:
          schema:
            type: object
            required: [revision]
            properties:
              revision: {type: string}
    ChangedPeers:
      description: The peers that the name stood for.
      content:
        application/json:
          schema:
            type: object
            required: [peers]
            properties:
              peers: {type: array, items: {$ref: "#/components/schemas/Peers.Peer"}}
    Failure:
      description: The call failed. 429 and 503 come with Retry-After.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Failure"}
    Task:
      description: The task.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Task"}
    Lanes:
      description: The tree in force.
      content:
        application/json:
          schema: {$ref: "#/components/schemas/Lanes"}
    Jobs:
      description: The counts.
      content:
        application/json:
          schema:
            type: object
            required: [jobs]
            properties:
              jobs: {type: array, items: {$ref: "#/components/schemas/Job"}}
              next: {type: string, description: "Missing on the last page. Any other page may be short, or empty."}
    Tokens:
      description: The tokens in force.
      content:
        application/json:
          schema:
            type: object
            required: [tokens]
            properties:
              tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
    Notice:
      description: What was or would be done.
      content:
        application/json:
          schema:
            type: object
            required: [message]
            properties:
              message: {type: string}
    Probe:
      description: All is well.
      content:
        application/json:
          schema:
            type: object
            required: [status]
            properties:
              status: {type: string}
  schemas:
    Failure:
      type: object
      required: [error]
      properties:
        error: {$ref: "#/components/schemas/ApiError"}
    ApiError:
      type: object
      required: [code, message]
      properties:
        code:
          enum: [invalid, unauthorized, forbidden, not_found, method_not_allowed, conflict,
                 cursor_expired, overtaken, too_large, lane_full, internal, unavailable]
        message: {type: string, description: Names the cause and the field.}
    TaskRequest:
      type: object
      description: Has `command`, `script` or `sleep_ms`.
      additionalProperties: false
      required: [lane]
      properties:
        lane: {type: string}
        key: {type: string, description: "A lane accepts each key once, so a resend is harmless."}
        command: {type: array, items: {type: string}}
        sleep_ms: {type: integer, description: A synthetic task that only sleeps.}
        env: {type: object, additionalProperties: {type: string}}
        cwd: {type: string}
        stdin: {type: string}
        time_limit_ms: {type: integer}
        priority: {type: integer, description: "Higher starts first, within the lane only."}
        slots: {type: integer, default: 1}
        machines: {type: integer, default: 1, maximum: 64, description: "It runs on so many machines at once. Slots, memory and devices are for each."}
        needs: {type: array, items: {type: string}, description: Labels that its peer must have.}
        hosts: {type: array, items: {type: string}, description: "It runs only on a machine with one of these names, of which there are at most 256. A name may lack its domain, unless it then fits two machines."}
        exclude_hosts: {type: array, items: {type: string}, description: It runs on no machine with one of these names.}
        survive_oom: {type: boolean, default: false, description: "At its memory limit, only the process that the kernel picks is killed. The task still fails."}
        notify_to: {type: string, description: "Who is told of its job, by the operator's program. The job's first task that has this decides."}
        notify_on: {type: array, items: {type: string, enum: [started, failed, ended]}, description: "When that is. By default, once the job has ended."}
        retries: {type: integer, description: How often a failed command is run again.}
        preemptible: {type: boolean, description: "It may be evicted, and run again at no charge, while its lane borrows. Not with `at_most_once`. False does not overrule its lane's setting."}
        at_most_once: {type: boolean, description: "End as lost, not run again, if its peer dies."}
        job: {type: string}
        script: {type: string, description: "The text of a file to run by its `#!` line. `command` then holds its arguments."}
        stdout: {type: string, description: "A file on the peer that takes the whole stream. Absolute, or under `cwd`."}
        stderr: {type: string, description: "As `stdout`. Both may name one file."}
        stdin_base64: {type: string, contentEncoding: base64, description: "Input that is not text, in place of `stdin`."}
        memory_mb: {type: integer, description: "Its memory limit in MiB. By default, 3/4 of its slots' part of the peer's memory."}
        suspend: {type: boolean, default: true, description: "If false it is never slowed or suspended for another task, and runs only within its lane's sure share. A peer that loses contact still suspends it."}
        near: {type: string, description: Tasks with the same text prefer the same peers.}
        followed: {type: boolean, description: "Its sender reads the output with `reader=true`. The task waits for that reader, and no byte is dropped."}
        devices: {type: object, additionalProperties: {type: integer}, description: "How many of its peer's devices of each kind it has to itself, as in `{gpu: 1}`."}
        grace_ms: {type: integer, default: 10000, maximum: 300000, description: "The time that its processes have to end, after SIGTERM or after the main one has ended. The latter is at least 1 s."}
        exclusive: {type: boolean, default: false, description: "It takes every slot of its peer, which must have at least `slots`."}
        warn_signal: {type: string, description: "A signal that it gets before its time limit, such as `USR1`."}
        warn_before_ms: {type: integer, default: 60000, description: "How long before. If that is the whole limit or more, the signal comes half way."}
        warn_to: {$ref: "#/components/schemas/TaskSignal/properties/to"}
        requeueable: {type: boolean, default: false, description: "Its team may stop a running attempt, to have it start again."}
        tags: {type: object, additionalProperties: {type: string}, description: "The sender's own notes, of up to 4,096 characters in all. They are shown with the task, and never sealed."}
        send: {type: array, items: {type: string}, description: "The digests of sets of files that its lane has stored. They appear in its scratch folder."}
        collect: {type: array, items: {type: string}, description: "Globs for the files of its scratch folder that are stored when it ends."}
        may_collect: {type: array, items: {type: string}, description: "As `collect`, for files that it seldom makes. It starts even while the file store is away."}
        input_from: {type: array, items: {$ref: "#/components/schemas/JobInput"}, description: "Jobs whose collected files it gets. One that it does not wait for is added to `after`."}
        image: {type: string, description: "The OCI image that it runs in: `HOST/NAME[:TAG][@DIGEST]`, or `oci:DIGEST[:TAG]` for a layout that its lane has stored as a set. A tag gets the digest that the job's earlier tasks have, or else the one that it has now."}
        mounts: {type: array, items: {type: string}, description: "Paths of its peer that it sees in its image, each as `SRC:DST` or `SRC:DST:ro`."}
        fork_server: {type: string, description: "Its program can stay on its peer, and fork later tasks that have this same text. fork-servers.md has the protocol."}
        kill_leftovers: {type: boolean, default: false, description: "Processes that outlive the main one are killed after a second, and the task still succeeds."}
        append: {type: boolean, default: false, description: "The files of `stdout` and `stderr` are appended to."}
        after: {type: array, items: {type: string}, description: "It starts once every task of these jobs has succeeded, and is cancelled if one does not."}
        after_any: {type: array, items: {type: string}, description: "It starts once these jobs have ended, in any way. Here and in `after`, a job's id will do if no job has that name."}
        after_failure: {type: array, items: {type: string}, description: "It starts once these jobs have ended without succeeding. If one succeeds it is cancelled, with a reason that starts with `skipped: `."}
        after_each: {type: string, description: "It starts once the task of that job whose key is `JOB:NUMBER` has succeeded, where the number is its own `position`, or the one in its own key. It is cancelled if that task does not succeed or does not exist."}
        hold: {type: boolean, default: false, description: "It waits until its job is released. It is not compared in a resend."}
        begin_at_ms: {type: integer, description: "It waits until this time, by the pool's date. It is not compared in a resend."}
        max_running: {type: integer, description: The most tasks of its job that run at once. They start in the order of their items.}
        singleton: {type: string, description: "It starts once the earlier jobs with this same text have ended, in any lane, if their tokens are for the same lane or group. It needs a `job`."}
        spare_ids: {type: integer, description: "How many more ids its job takes if it is new, up to 1,000,000. The Nth is the job's id less N times the number of shards. sbatch gives them to an array's elements."}
        job_size: {type: integer, description: "How many tasks its job has in this lane. No task starts after a job that has fewer."}
        first_sender: {$ref: "#/components/schemas/FirstSender"}
        position: {type: integer, description: "Its place in its job, for a task whose key is not `JOB:NUMBER`. It is not compared in a resend."}
    FirstSender:
      type: object
      description: Who sent the task that this one repeats. The pool shows it in a task's `request`. Sent back with the admin token, it makes the task run as that sender. Any other token must have the same account, and becomes the sender. For a task with sealed values, it must be one that could enter the task.
      required: [name]
      properties:
        name: {type: string, description: The token's name.}
        account: {type: string, description: "The token's Unix account, or empty for none. By default, the one that it has now."}
        lane: {type: string, description: "Tells the task's lane from a later one of its name, in which it is not run again. For a result of 0.5.0 that is in the lane of today, give `present`."}
        hold: {type: string, description: "For a task that was sent held. The pool's own reruns tell by it whether the job was released since."}
        job_ids: {type: object, additionalProperties: {type: array, items: {type: integer}}, description: "The jobs that each name in its waits meant, and means again in a rerun."}
    Outcomes:
      type: object
      required: [tasks]
      properties:
        tasks: {type: array, items: {$ref: "#/components/schemas/Submission"}}
        error: {$ref: "#/components/schemas/ApiError"}
    Submission:
      type: object
      required: [status]
      properties:
        id: {type: string}
        key: {type: string}
        status: {enum: [accepted, duplicate, conflict, refused, unknown]}
        error: {$ref: "#/components/schemas/ApiError"}
        job_id: {type: integer, description: "The id of its job, if it has one and is stored."}
    Task:
      type: object
      required: [id, lane, state, accepted_at_ms, attempts]
      properties:
        id: {type: string}
        key: {type: string}
        lane: {type: string}
        state: {enum: [waiting, running, succeeded, failed, cancelled, lost]}
        accepted_at_ms: {type: integer}
        attempts:
          type: integer
          description: A claim that a peer hands back unstarted is no attempt, so a running task can return to waiting with one fewer.
        result: {$ref: "#/components/schemas/Result"}
        peers: {type: array, items: {type: string}, description: The peer of each attempt.}
        request: {$ref: "#/components/schemas/TaskRequest", description: Kept if it did not succeed.}
        job: {type: string}
        suspended: {type: boolean, description: Present while a running task is suspended.}
        speed: {type: number, description: "The part of its slots that a running task is given now, from 0 to 1."}
        command: {type: string, description: "One line for people, cut short if it is long."}
        submitter: {type: string, description: "The name of the token that submitted it, or `(admin)`."}
        host: {type: string, description: "The machine of a running task, or all of them with commas. A finished one's is in its result."}
        started_at_ms: {type: integer, description: When a running task's present attempt began.}
        earlier_attempts:
          type: array
          items: {$ref: "#/components/schemas/Attempt"}
          description: The last 10 attempts that ended and gave no result, oldest first.
        stdout_file: {type: string, description: "The file on the peer that takes its standard output, if it named one, with its `cwd` before a relative name."}
        stderr_file: {type: string, description: As `stdout_file`.}
        cause: {$ref: "#/components/schemas/Explanation/properties/cause", description: "Why it waits, given only in a listing. A running task has suspended while it waits for its removed peer."}
        position: {type: integer, description: "Its place in its job, if its request gave one."}
        job_id: {type: integer, description: The id of its job.}
        tags: {type: object, additionalProperties: {type: string}, description: Those of its request.}
        cpu_ms: {type: integer, description: "The CPU time of a running command so far. This and the next five are given only where one task is read with no `wait`, and its peer answers within 0.5 s."}
        memory_mb: {type: integer, description: "What it holds now, without caches."}
        peak_memory_mb: {type: integer, description: The most that it was seen to hold.}
        slots: {type: integer, description: Those that it takes on its peer.}
        memory_limit_mb: {type: integer, description: Its limit there.}
        steps: {$ref: "#/components/schemas/Result/properties/steps"}
        send: {type: array, items: {type: string}, description: "As in its request, and the set that holds its image, while it is unfinished."}
        input_from: {type: array, items: {$ref: "#/components/schemas/JobInput"}, description: "As in its request, while it is unfinished."}
        time_limit_ms: {type: integer, format: int64, description: "Set if a change of its job has replaced its own."}
        max_running: {type: integer, description: "The same."}
        members: {type: array, items: {type: string}, description: "The peers of a task that is running on several machines, in the order of `host`."}
    JobInput:
      type: object
      additionalProperties: false
      required: [job]
      properties:
        job: {type: string, description: A job in the task's own lane.}
        glob: {type: string, description: Takes only the files that it matches.}
        item: {type: integer, description: "Takes only that item's files. For the job in `after_each`, it is the task's own."}
        job_id: {type: integer, description: The id that `job` meant when the task was accepted. The pool sets it.}
    FileSet:
      type: object
      additionalProperties: false
      required: [entries]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/FileSet.Entry"}}
        item: {type: string, description: "The item of the task that collected it, if that has leading zeros. Peers put it in the set's tail instead; see files.md."}
    FileSet.Entry:
      type: object
      description: A file if it has a size, a symbolic link if it has a target, and otherwise a folder.
      additionalProperties: false
      required: [path]
      properties:
        path: {type: string, description: "Relative, with slashes."}
        size: {type: integer}
        executable: {type: boolean}
        pieces: {type: array, items: {type: string}, description: The SHA-256 of each 4 MiB.}
        link: {type: string, description: It must stay within the set.}
        mtime_ms: {type: integer, description: "When a file was last changed, from level 6 on. Peers and clients put it in the set's tail instead, as here it makes a task differ."}
    FileUsage:
      type: object
      required: [lane, quota_bytes]
      properties:
        lane: {type: string}
        used_bytes: {type: integer, description: Missing while the store is away.}
        quota_bytes: {type: integer}
        keeps_times: {type: boolean, description: Whether a set may have times.}
    TaskSignal:
      type: object
      additionalProperties: false
      required: [signal]
      properties:
        signal: {type: string, description: "Its name without SIG, such as `USR1`."}
        to: {type: string, default: main, description: "`main`, `all`, or `env:NAME` for the processes that were started with that variable."}
    Attempt:
      type: object
      required: [attempt, started_at_ms, ended_at_ms]
      properties:
        attempt: {type: integer}
        host: {type: string}
        started_at_ms: {type: integer}
        ended_at_ms: {type: integer}
        exit_code: {type: integer, description: Missing unless the command ran to an end.}
        reason: {type: string, description: "Why it ended, if not by itself."}
    TaskPage:
      type: object
      required: [tasks]
      properties:
        tasks: {type: array, items: {$ref: "#/components/schemas/Task"}}
        next: {type: string, description: "Missing on the last page. Any other page may be short, or empty."}
        unreachable_shards: {type: array, items: {type: integer}, description: Shards that did not answer. The listing lacks their tasks.}
        folded: {type: object, additionalProperties: {type: string}, description: "By a task's id, the items that it stands for, such as `3,5-99`. They wait, and have its job, tags and submitter."}
    Result:
      type: object
      required: [output, attempt, finished_at_ms, charged_ms]
      properties:
        exit_code: {type: integer, description: Missing if the task was cancelled or lost.}
        output: {type: string, description: The tail of its standard output.}
        peer: {type: string}
        attempt: {type: integer}
        started_at_ms: {type: integer}
        finished_at_ms: {type: integer}
        charged_ms: {type: integer, description: Slot-milliseconds.}
        reason: {type: string, description: "Why it ended, if not by itself."}
        stderr: {type: string, description: The tail of its standard error. Missing if it printed none.}
        suspended_ms: {type: integer, description: The part of the time from start to finish for which it was suspended.}
        host: {type: string, description: "The machine that ran it, or all of them with commas."}
        cpu_ms: {type: integer}
        peak_memory_mb: {type: integer}
        slowed_ms: {type: integer, description: "The time for which it ran at a speed under 1. That leaves out `suspended_ms`."}
        slowed_for: {type: array, items: {type: string}, description: A few lanes for which it was slowed.}
        mean_speed: {type: number, description: "Its mean speed, from 0 to 1, leaving out the time for which it was suspended. Missing if it was never slowed."}
        evictions: {type: integer, description: "How many earlier attempts were evicted for a share, or killed for what others used. Missing if none was."}
        files: {type: string, description: "The digest of the set of files that it collected, if there are any."}
        output_lost: {type: boolean, description: "It started, and the result lacks what it printed. Its peer may still have that."}
        long_output: {$ref: "#/components/schemas/LongOutput"}
        long_stderr: {$ref: "#/components/schemas/LongOutput"}
        steps: {type: array, items: {$ref: "#/components/schemas/Step"}, description: "Up to 64 steps of a Slurm job. If there were more, the latest successes are left out."}
        slow_start: {$ref: "#/components/schemas/SlowStart"}
    Step:
      type: object
      description: One call of `srun` in a Slurm job.
      required: [number, name, ranks, cpus, started_at_ms]
      properties:
        number: {type: integer}
        name: {type: string}
        ranks: {type: integer}
        cpus: {type: integer}
        started_at_ms: {type: integer, format: int64}
        finished_at_ms: {type: integer, format: int64, description: "Missing while it runs, or if it ended with its job."}
        exit_code: {type: integer, description: The highest of its ranks. Missing unless they ended by themselves.}
        cpu_ms: {type: integer, format: int64, description: Given once it has ended.}
    SlowStart:
      type: object
      description: The stages of a first attempt's start that took 50 ms or more.
      required: [refused_ms, queued_ms, commit_ms, delivery_ms, held_ms, in_line_ms, launch_ms]
      properties:
        refused_ms: {type: integer, format: int64, description: "Until the last peer that had no room for it, or answered late, was given up."}
        queued_ms: {type: integer, format: int64, description: Until it was given to its peer.}
        commit_ms: {type: integer, format: int64, description: Until that was on three disks.}
        delivery_ms: {type: integer, format: int64, description: Until its peer heard of it.}
        held_ms: {type: integer, format: int64, description: "There, until a slot was free."}
        in_line_ms: {type: integer, format: int64, description: Behind other launches.}
        launch_ms: {type: integer, format: int64, description: "Its own launch, without the fetching of files or of an image."}
    LongOutput:
      type: object
      description: A stream that the result does not hold whole, as it is too long or is not text.
      required: [bytes, place]
      properties:
        bytes: {type: integer, format: int64, description: How many were printed.}
        digest: {type: string, description: "The SHA-256 of the bytes that are kept, which are all of them or the first MiB and the last 7. Missing if the place is `nowhere`."}
        place:
          type: string
          enum: [store, peer, nowhere]
          description: "Where those were when the result was recorded. With `peer`, the peer that ran it had them. It has a stable peer hold a copy, and copies them to the file store as soon as that takes them. With `nowhere`, its disk refused some."
    ResultPage:
      type: object
      required: [tasks, next]
      properties:
        tasks: {type: array, items: {$ref: "#/components/schemas/Task"}}
        next: {type: string}
        unreachable_shards:
          type: array
          items: {type: integer}
          description: Shards that were not heard out. An empty page without it means caught up.
        more:
          type: boolean
          description: "True if the page is empty only because passing over other results took too long, so read on. False if the page reached the end of the results."
    Lanes:
      type: object
      additionalProperties: false
      required: [lanes]
      properties:
        lanes: {type: object, additionalProperties: {$ref: "#/components/schemas/Lanes.Node"}}
        retention: {type: string, description: "How long results and keys are kept, from `10s` to `3650d`. Left out of a request, it stays as it is."}
        partial: {type: boolean, description: "This is only what a team's token may see, and cannot be applied."}
    Lanes.Node:
      type: object
      additionalProperties: false
      required: [weight]
      properties:
        weight: {type: number, description: Its share among its siblings.}
        cap: {type: integer, description: The most slots that it and all under it may use.}
        paused: {type: boolean}
        max_waiting: {type: integer, description: The most tasks that may wait in it.}
        time_limit: {type: string, description: "The longest that its tasks may run, such as `1h30m`. Inherited by lanes under it that have none."}
        account: {type: string, description: The Unix account that its tasks run under. Inherited in the same way.}
        preemptible: {type: boolean, description: "If true, its tasks may be evicted while it borrows. Lanes under it inherit this, unless they have their own."}
        file_quota: {type: string, description: "The most that it keeps in the file store, such as 2T. Each lane under it inherits this. By default 100G."}
        jobs_may_submit: {type: boolean, description: "Whether a Slurm job's token works in the job's whole lane. Each lane under it inherits this. By default it does, except if one of its machines joined by token."}
        lost_after: {type: string, description: "The longest that a task waits for its silent peer, such as 90s, or 0. Each lane under it inherits this. By default 5m."}
        suspend: {type: boolean, description: "If false, its tasks and those of all lanes under it are never slowed or suspended for another task. They may still borrow. A peer that loses contact still suspends them."}
        shards: {type: integer, description: "How many shards the lane has at least. It can only grow, to a multiple."}
        lanes: {type: object, additionalProperties: {$ref: "#/components/schemas/Lanes.Node"}}
    Peers:
      type: object
      required: [epoch, peers]
      properties:
        epoch: {type: integer}
        peers: {type: array, items: {$ref: "#/components/schemas/Peers.Peer"}}
        gone:
          type: array
          items: {$ref: "#/components/schemas/Peers.Peer"}
          description: Up to 256 that died or left in the last 7 days, newest first, and others that are still cordoned.
    Peers.Peer:
      type: object
      required: [id, address, slots, state]
      properties:
        id: {type: string, description: Names one incarnation.}
        disk: {type: string, description: Names its data folder.}
        address: {type: string, description: Where it listens for other peers.}
        host: {type: string, description: Its machine's name.}
        url: {type: string, description: Where it serves clients.}
        slots: {type: integer}
        state:
          enum: [up, suspect, draining, stopping, unreachable, unknown, dead, left]
          description: A peer that is cut off from most of the pool says `unreachable` of those that it no longer hears, and `unknown` where it cannot tell. Only `gone` peers are `dead` or `left`.
        cordoned: {type: boolean, description: It starts nothing new.}
        since_ms: {type: integer, description: "When it fell silent, began to drain, or left."}
        labels: {type: array, items: {type: string}}
        devices: {type: object, additionalProperties: {type: integer}, description: How many it has of each kind.}
        zone: {type: string}
        worker_only: {type: boolean, description: It holds no shard and no vote.}
        restarted_at_ms: {type: integer, format: int64, description: "When it joined, if it is a new process that followed a request to stop or restart."}
        memory_mb: {type: integer, format: int64, description: What its tasks may use in all.}
        join_token: {type: string, description: "The name of the token that it joined with; left out if it has the pool key."}
    LedgerReport:
      type: object
      required: [minted_ms, spent_ms, held_ms, lanes, holders]
      properties:
        minted_ms: {type: integer}
        spent_ms: {type: integer, description: Only a lower bound while any shard is unreachable.}
        held_ms: {type: integer, description: "The sum of the holders' balances, and a lower bound like `spent_ms`."}
        lanes:
          type: object
          additionalProperties: {$ref: "#/components/schemas/LedgerReport.Lane"}
        holders: {type: array, items: {$ref: "#/components/schemas/LedgerReport.Holder"}}
        unreachable_shards: {type: array, items: {type: integer}}
        frozen_ms: {type: integer, description: "What the unreachable shards held, by their last reports."}
        written_off_ms: {type: integer, description: "The part of spent_ms that refilled shards may or may not have spent."}
    LedgerReport.Lane:
      type: object
      required: [spent_ms]
      properties:
        spent_ms: {type: integer}
        partial: {type: boolean, description: "Present if one of its shards did not answer, so the true figure may be higher."}
    LedgerReport.Holder:
      type: object
      required: [peer, role, held_ms]
      properties:
        peer: {type: string}
        role: {enum: [owner, worker]}
        shard: {type: integer}
        held_ms: {type: integer}
    PoolStatus:
      type: object
      required: [peer, ready, epoch, peers, slots, lanes, shards, waiting_for, borrowers, troubles]
      properties:
        peer: {type: string}
        ready: {type: boolean, description: As `/readyz`.}
        epoch: {type: integer}
        peers: {type: integer}
        slots: {type: integer}
        slots_in_use: {type: integer, description: "By all lanes, whatever the token. Left out if any lane's load is unknown."}
        lanes: {type: array, items: {$ref: "#/components/schemas/PoolStatus.Lane"}}
        shards: {type: array, items: {$ref: "#/components/schemas/PoolStatus.Shard"}}
        waiting_for: {type: array, items: {type: string}, description: "What is stuck, and why."}
        slots_suspended: {type: integer, description: "Those of all lanes' suspended tasks, which are not in use. Left out with `slots_in_use`."}
        borrowers:
          type: array
          items: {$ref: "#/components/schemas/PoolStatus.Borrower"}
          description: Most first. Empty unless one of `lanes` has work that does not run, and is a slot or more short of its due.
        troubles: {type: array, items: {$ref: "#/components/schemas/PoolStatus.Trouble"}}
        slots_open: {type: integer, description: Those of the peers that take new tasks. Left out if this peer is cut off.}
        upgrade: {type: string, description: What is left to do of an unfinished upgrade.}
        risks: {type: array, items: {type: string}, description: "The absent peers whose disks the shards wait for, the zones whose loss would stop the pool, the votes that stopped peers keep, and what to do about them."}
        unavailable:
          type: array
          items: {$ref: "#/components/schemas/Peers.Peer"}
          description: The members that take no new tasks, and the peers that died in the last day.
        returned:
          type: array
          items: {$ref: "#/components/schemas/PoolStatus.Returned"}
          description: The stable members that died in the last day and are back, the latest first.
    PoolStatus.Returned:
      type: object
      required: [host, address, died_at_ms]
      properties:
        host: {type: string}
        address: {type: string}
        died_at_ms: {type: integer, format: int64, description: "When the pool lost its earlier process, which may only have been cut off."}
    Pause:
      type: object
      required: [id, setbacks, tokens]
      properties:
        id: {type: integer, description: It changes whenever the pool goes back in time.}
        setbacks:
          type: array
          description: Empty unless the pool waits to be resumed.
          items:
            type: object
            required: [cause, shards, at_ms]
            properties:
              cause: {type: string, enum: [restore, refill, refound, recover, recover_shard]}
              shards: {type: array, items: {type: integer}, description: Empty if the cause concerns the whole pool.}
              since_ms: {type: integer, description: "Where the lost span begins, if the pool can tell."}
              at_ms: {type: integer, description: Where it ends.}
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}, description: Those that are suspended.}
    Upgrade:
      type: object
      required: [level, releases]
      properties:
        level: {type: integer}
        next_level: {type: integer, description: The level that finishing would set. Left out unless every member speaks it.}
        releases: {type: array, items: {$ref: "#/components/schemas/Upgrade.Group"}}
        unfinished: {type: string, description: What is left to do.}
    Upgrade.Group:
      type: object
      required: [release, lowest_level, highest_level, members, absent]
      properties:
        release: {type: string}
        lowest_level: {type: integer}
        highest_level: {type: integer, description: Both levels are 0 for a release from before levels.}
        members: {type: array, items: {type: string}}
        absent: {type: array, items: {type: string}, description: "Stable peers that were stopped or died on this release, and are not back."}
    PoolStatus.Borrower:
      type: object
      required: [lane, slots]
      properties:
        lane: {type: string}
        slots: {type: number, description: Those that it uses beyond its due.}
    PoolStatus.Trouble:
      type: object
      description: A peer that cannot start commands, or that fails tasks which others run.
      required: [peer, host, what]
      properties:
        peer: {type: string}
        host: {type: string}
        what: {type: string, description: Words to follow its name. A team's token gets no details.}
        relieved: {type: boolean, description: "True for a slow stable peer that has given up duties, and fails nothing."}
    PoolStatus.Lane:
      type: object
      description: While one of the lane's shards is out of reach, its figures are unknown and left out.
      required: [lane]
      properties:
        lane: {type: string}
        running: {type: integer, description: Slots in use.}
        waiting: {type: integer, description: Tasks not started.}
        due: {type: number, description: Slots that the tree gives it under the present demand.}
        suspended: {type: integer, description: The slots that its suspended tasks would take.}
        slowed: {type: integer, description: The slots that its running tasks have given up to other lanes. Left out if none.}
        slowed_since_ms: {type: integer, description: When its tasks began to be slowed.}
        slowed_for: {type: array, items: {type: string}, description: A few of the lanes for which they are.}
        held_by:
          enum: [memory, device, slots, cap, starts]
          description: >-
            What keeps it under its due. With `slots`, they are kept for a larger task, or with tasks that cannot be slowed now.
            With `starts`, the peers have no CPU to start its tasks any faster.
        stalled_for_ms:
          type: integer
          description: >-
            For how long none of its tasks has ended, while they fill its share and others wait.
            Left out below 30 s.
    PoolStatus.Shard:
      type: object
      required: [shard, replicas, serving]
      properties:
        shard: {type: integer}
        replicas: {type: array, items: {type: string}, description: The owner is first.}
        serving: {type: boolean}
    Explanation:
      type: object
      required: [cause, message]
      properties:
        cause:
          enum: [finished, running, suspended, shard_unreachable, held, begin_time, after_job, job_limit, paused,
                 file_store, no_eligible_peer, capped, retry_pause, no_allowance, no_room, over_share, behind_others, next_in_line]
        message: {type: string}
    Output:
      type: object
      required: [attempt, offset, bytes, ended]
      properties:
        attempt: {type: integer}
        offset: {type: integer, description: Later than was asked for if output was cut.}
        bytes: {type: string, contentEncoding: base64}
        ended: {type: boolean, description: Nothing follows this piece.}
        file: {type: string, description: "The file on the peer that took this stream, if the task named one."}
    Job:
      type: object
      required: [lane, job, waiting, running, succeeded, failed, cancelled, lost, state, missing, id, open_parts]
      properties:
        lane: {type: string}
        job: {type: string}
        waiting: {type: integer}
        running: {type: integer}
        succeeded: {type: integer}
        failed: {type: integer}
        cancelled: {type: integer}
        lost: {type: integer}
        suspended: {type: integer, description: Those of the running tasks that are suspended.}
        slowed: {type: integer, description: Those of the running tasks that get only a part of their slots.}
        charged_ms: {type: integer, description: The slot-milliseconds that its finished tasks were charged. Missing if the job began before release 0.5.0.}
        accepted_at_ms: {type: integer, description: When its first task was accepted.}
        finished_at_ms: {type: integer, description: When its last task finished. Missing until it has ended.}
        expected_finish_at_ms: {type: integer, description: When it will likely finish if no new work comes. Missing if that cannot be told.}
        state: {type: string, enum: [unfinished, incomplete, failed, unknown, succeeded], description: "Whether it has ended, and how. The first two have not."}
        missing: {type: integer, description: How many tasks it is known to lack. An open part may bring more.}
        rerun: {type: string, description: "The job that repeats all of its tasks that did not succeed. `state` is then that job's."}
        id: {type: integer, description: "Its number in the pool, which is under 2^53 and which no other job gets. It is 0 if a forced recovery lost its record."}
        open_parts: {type: array, items: {type: string}, description: The parts that senders have opened and not closed.}
        rerun_of: {type: string, description: The job whose tasks it repeats.}
        rerun_id: {type: integer, description: "The id of its rerun under the default name, even if that repeats only some of what did not succeed."}
        skipped: {type: integer, description: Those of the cancelled tasks that were not needed. They fail nothing.}
        held: {type: integer, description: Those of the waiting tasks that start only once it is released.}
        on_hold: {type: boolean, description: "True from a hold until its release, even while none of its tasks waits."}
        time_limit_ms: {type: integer, format: int64, description: "Set if it was changed."}
        max_running: {type: integer, description: "The same."}
        priority: {type: integer, description: "Set if it was changed, and then stands in place of its tasks' own."}
    OpenPart:
      type: object
      description: Says that a sender has more tasks for a job than one request holds. The job is not whole until the part is closed.
      additionalProperties: false
      required: [lane, job, part]
      properties:
        lane: {type: string}
        job: {type: string}
        part: {type: string, description: "A name of the sender's choice. Closing `X/n` closes every open `X/...` of the job."}
        remaining: {type: integer, description: How many tasks will follow this request.}
        remaining_digest: {type: integer, format: int64, description: "For the keys that will follow, the sum of the first 8 bytes of each one's SHA-256, as signed big-endian numbers that wrap around. The part closes by itself if other senders bring exactly those keys."}
        last: {type: boolean, default: false, description: Closes the part with this request. The pool must have answered all its earlier ones.}
    JobChange:
      type: object
      additionalProperties: false
      required: [lane, job]
      properties:
        lane: {type: string}
        job: {type: string}
        held: {type: boolean, description: "True keeps its tasks from starting. False lets them, also those that were sent held."}
        priority: {type: integer, description: "Stands in place of its tasks' own."}
        time_limit_ms: {type: integer, format: int64, description: "Replaces that of its tasks, also of those that run, up to the lane's limit. 0 leaves only the lane's."}
        max_running: {type: integer, description: "Replaces its tasks' own, and stops none that runs. 0 is no limit."}
    JobClose:
      type: object
      additionalProperties: false
      required: [lane, job]
      properties:
        lane: {type: string}
        job: {type: string}
        part: {type: string, description: "The part to close. With neither this nor `abandon`, the job is whole as it is."}
        abandon: {type: boolean, default: false, description: "The sender has lost tasks for good. The job fails, and its other tasks go on."}
    JobRerun:
      type: object
      additionalProperties: false
      required: [lane, job]
      properties:
        lane: {type: string}
        job: {type: string}
        states: {type: array, default: [failed], items: {enum: [failed, cancelled, lost]}}
        as: {type: string, description: "The new job's name. By default, the old one with `.rerun-1`."}
        after: {type: array, items: {type: string}, description: "Jobs to wait for, in place of those that the tasks waited for."}
        cursor: {type: string, description: The last answer's `next`.}
        memory_mb: {type: integer, description: In place of the tasks' own.}
        slots: {type: integer, description: In place of the tasks' own.}
        time_limit_ms: {type: integer, description: In place of the tasks' own.}
        followers: {type: boolean, default: false, description: "Also reruns the tasks that were cancelled behind it, with their own limits. The rerun must mend the job."}
    RerunProgress:
      type: object
      required: [job, tasks]
      properties:
        job: {type: string, description: The new job's name.}
        tasks: {type: integer, description: "How many tasks it repeats in all. If there are none, no job was made."}
        next: {type: string, description: Missing once all the tasks are stored.}
        left_out: {type: array, items: {type: string}, description: A sentence on each follower that could not be rerun. Missing if there is none.}
        followers:
          type: array
          description: The followers' reruns, in the last answer, if they were asked for.
          items:
            type: object
            required: [lane, job, tasks]
            properties:
              lane: {type: string}
              job: {type: string}
              tasks: {type: integer}
    AuditPage:
      type: object
      required: [entries, unreachable_shards]
      properties:
        entries: {type: array, items: {$ref: "#/components/schemas/AuditPage.Entry"}}
        next: {type: string, description: Left out at the end.}
        unreachable_shards: {type: array, items: {type: integer}}
    AuditPage.Entry:
      type: object
      required: [at_ms, by, action]
      properties:
        at_ms: {type: integer}
        by: {type: string}
        action: {type: string}
        lane: {type: string, description: Left out if it concerns the whole pool.}
        subject: {type: string}
        detail: {type: string}
    BackupHead:
      type: object
      required: [pool, shards, taken_at_ms, state]
      properties:
        pool: {type: string}
        shards: {type: integer}
        taken_at_ms: {type: integer}
        state: {type: string, contentEncoding: base64}
        audit_mark: {type: string, description: It changes whenever audit entries leave the state for shard 0.}
        file_hold: {type: string, description: Only in backups of 0.8.0.}
        has_file_store: {type: boolean}
    BackupPage:
      type: object
      required: [rows]
      properties:
        rows: {type: string, contentEncoding: base64}
        next: {type: string, description: Left out on the last page.}
        objects: {type: array, items: {$ref: "#/components/schemas/BackupObject"}}
    DeflatedPage:
      type: object
      required: [deflated]
      properties:
        deflated: {type: string, contentEncoding: base64, description: "The rows as raw DEFLATE blocks, which end on a byte, and of which none is final."}
        next: {type: string}
        objects: {type: array, items: {$ref: "#/components/schemas/BackupObject"}}
    BackupObject:
      type: object
      required: [key, need]
      properties:
        key: {type: string}
        need: {enum: [required, wanted, optional], description: A backup is whole without an optional one.}
    Charges:
      type: object
      required: [from_ms, to_ms, rows, unreachable_shards]
      properties:
        from_ms: {type: integer}
        to_ms: {type: integer}
        rows: {type: array, items: {$ref: "#/components/schemas/Charges.Row"}, description: The dearest first.}
        unreachable_shards: {type: array, items: {type: integer}}
    Charges.Row:
      type: object
      required: [lane, tasks, charged_ms, cpu_ms]
      properties:
        lane: {type: string}
        job: {type: string, description: "Only by job. Empty for tasks of no job, and jobs too small to be kept apart."}
        submitter: {type: string, description: Only by submitter. Empty for tasks from before 0.5.0.}
        tasks: {type: integer}
        charged_ms: {type: integer, description: Slot-milliseconds.}
        cpu_ms: {type: integer}
    Revocation:
      type: object
      required: [tokens, silent_peers]
      properties:
        tokens: {type: array, items: {$ref: "#/components/schemas/Token"}}
        silent_peers:
          description: The hosts of the members that did not confirm a token's end. While they are cut off, they take it for the few calls that show that.
          type: array
          items: {type: string}
    NewAdminToken:
      type: object
      required: [token, silent_peers]
      properties:
        token: {type: string}
        silent_peers: {description: As in a Revocation., type: array, items: {type: string}}
    Token:
      type: object
      required: [name, lane]
      properties:
        name: {type: string}
        lane: {type: string, description: Empty for the whole pool.}
        token: {type: string, description: The secret; only in the reply that makes it.}
        read_only: {type: boolean}
        expires_at_ms: {type: integer}
        account: {type: string, description: The Unix account that its tasks run under.}
        worker: {$ref: "#/components/schemas/WorkerBounds"}
    WorkerBounds:
      type: object
      description: Makes a token a join token, which opens no call. It is the most that a worker may claim to be.
      additionalProperties: false
      properties:
        labels: {type: array, items: {type: string}, description: None if left out.}
        slots: {type: integer, minimum: 1, maximum: 10000, description: Any number if left out.}
        devices: {type: object, additionalProperties: {type: integer}, description: How many of each kind; none if left out.}
    StopRequest:
      type: object
      properties:
        peers: {type: array, items: {type: string}, description: "Hosts, ids, addresses or URLs. A host stands for all its peers."}
        all: {type: boolean, description: "Every member, in place of `peers`."}
        percent: {type: integer, minimum: 1, maximum: 100, default: 10, description: How much of the pool may be out of service at once.}
        task_wait: {type: string, description: "How long each peer waits for its tasks, such as `10m`. By default there is no limit."}
        epoch: {type: integer, format: int64, description: "That of `GET /v1/stops`. Peers that have joined or been asked since are left alone, so the request is safe to repeat."}
    Stops:
      type: object
      required: [epoch, pool, stops, held_by, stuck]
      properties:
        epoch: {type: integer, format: int64}
        pool: {type: string, enum: [running, stopping, stopped]}
        stops: {type: array, items: {$ref: "#/components/schemas/Stops.Stop"}}
        held_by: {type: array, items: {type: string}, description: "What holds up the rest, in sentences."}
        stuck: {type: boolean, description: "Nothing will change until the overdue peers come back, or are cancelled."}
    Stops.Stop:
      type: object
      required: [id, disk, host, address, stage, restart, since_ms, overdue]
      properties:
        id: {type: string}
        disk: {type: string}
        host: {type: string}
        address: {type: string}
        stage: {type: string, enum: [queued, finishing, ready, granted, away, trial, failing, silent], description: "A peer is on trial if it was silent or unfit just after it came back, and failing if that has gone on for minutes."}
        restart: {type: boolean, description: Its service manager is to start it again.}
        since_ms: {type: integer, format: int64, description: When it reached that stage.}
        overdue: {type: boolean, description: "It is away, and should have been back."}
    Demand:
      type: object
      required: [shapes]
      properties:
        shapes: {type: array, items: {$ref: "#/components/schemas/Demand.OfShape"}}
        unreachable_shards: {type: array, items: {type: integer}}
    Demand.OfShape:
      type: object
      required: [slots, memory_mb, exclusive, tasks, fits]
      properties:
        slots: {type: integer}
        memory_mb: {type: integer, description: It is 0 if each takes what comes with its slots.}
        needs: {type: array, items: {type: string}}
        devices: {type: object, additionalProperties: {type: integer}}
        account: {type: string}
        exclusive: {type: boolean}
        tasks: {type: integer, description: "Those that wait, and what slowed ones lack of full speed beyond the pool's idle room."}
        slowed: {type: integer, description: The running tasks that are below full speed.}
        fits: {type: boolean, description: Whether some peer that takes tasks could run one if it were idle.}
    Waits:
      type: object
      required: [lanes]
      properties:
        lanes: {type: array, items: {$ref: "#/components/schemas/Waits.Lane"}}
        unreachable_shards: {type: array, items: {type: integer}}
        history: {$ref: "#/components/schemas/Waits.History"}
    Waits.History:
      type: object
      description: The waits of all these lanes together, by when the tasks started. The last step is not over yet.
      required: [from_ms, step_ms, steps]
      properties:
        from_ms: {type: integer}
        step_ms: {type: integer}
        steps: {type: array, items: {$ref: "#/components/schemas/Waits.Step"}}
    Waits.Step:
      type: object
      required: [starts]
      properties:
        starts: {type: integer}
        p50_ms: {type: integer, description: "As for a lane, and missing if no task started."}
        p99_ms: {type: integer}
    Waits.Lane:
      type: object
      required: [lane, starts, p50_ms, p99_ms]
      properties:
        lane: {type: string}
        starts: {type: integer}
        p50_ms: {type: integer, description: Rounded up to a power of two.}
        p99_ms: {type: integer, description: Rounded up to a power of two.}
    Usage:
      type: object
      required: [from_ms, step_ms, lanes]
      properties:
        from_ms: {type: integer}
        step_ms: {type: integer}
        lanes: {type: array, items: {$ref: "#/components/schemas/Usage.Lane"}}
        unreachable_shards: {type: array, items: {type: integer}}
    Usage.Lane:
      type: object
      required: [lane, due_ms, received_ms, evicted_ms, lost_ms]
      properties:
        lane: {type: string}
        due_ms: {type: array, items: {type: integer}, description: Slot-milliseconds in each step.}
        partial: {type: boolean, description: "One of its shards did not answer, so the true figures may be higher."}
        received_ms: {type: array, items: {type: integer}}
        evicted_ms: {type: array, items: {type: integer}, description: "The work that evictions in that step threw away, which is not received."}
        lost_ms: {type: array, items: {type: integer}, description: "The work in that step of runs that ended with no charge, as when their peer died. It is not received. It is an estimate, which can be some seconds off for each run either way, and is 0 before level 6."}
