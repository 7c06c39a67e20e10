openapi: 3.1.0
info:
  title: chunksched gateway API
  version: "1"
  description: >-
    Each answer is complete and from one snapshot, or an explicit error. A failure after the
    first byte aborts the response. Unknown and repeated query parameters are refused.
    Accept-Encoding selects zstd or gzip for all answers but the bytes of a version, unless they
    are known to be under 16 KiB or the gateway is overloaded. That limits an answer to about 220 MB/s.
    So a client on loopback that lists gzip gets no compression, unless it adds identity;q=0 or is a
    proxy: a trusted one, or one that sends Via, Forwarded, X-Forwarded-For or X-Real-IP.
    A cache may keep the bytes of a version for a year, unless they are stale, and no other answer.
    gateway-api.md explains snapshots, errors and limits.
servers:
  - url: http://127.0.0.1:8080
security: []
paths:
  /v1/datasets:
    get:
      operationId: listDatasets
      summary: List the datasets and their visible key ranges
      parameters:
        - $ref: "#/components/parameters/MinSnapshot"
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200":
          description: The datasets, by name.
          headers: &snapshotHeaders
            Chunksched-Snapshot: {$ref: "#/components/headers/Snapshot"}
            Chunksched-Stale: {$ref: "#/components/headers/Stale"}
          content:
            application/json:
              schema: {$ref: "#/components/schemas/DatasetList"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/datasets/{dataset}:
    get:
      operationId: getDataset
      summary: Get the head of a dataset, and the schema of its last chunk
      parameters:
        - $ref: "#/components/parameters/Dataset"
        - $ref: "#/components/parameters/MinSnapshot"
        - $ref: "#/components/parameters/AllowStale"
      responses:
        "200":
          description: The dataset. Without a chunk, it has no format.
          headers: *snapshotHeaders
          content:
            application/json:
              schema:
                allOf:
                  - {$ref: "#/components/schemas/Dataset"}
                  - {$ref: "#/components/schemas/Schema"}
                  - {type: object, required: [snapshot], properties: {snapshot: {$ref: "#/components/schemas/Number"}}}
        default: {$ref: "#/components/responses/Problem"}
  /v1/datasets/{dataset}/chunks:
    get:
      operationId: listChunks
      summary: List the chunks that overlap a key range
      parameters:
        - $ref: "#/components/parameters/Dataset"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - $ref: "#/components/parameters/AllowGaps"
        - $ref: "#/components/parameters/MinSnapshot"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/Snapshot"
        - $ref: "#/components/parameters/Table"
        - {name: limit, in: query, description: The default lists every chunk., schema: {type: integer, minimum: 1, maximum: 10000}}
        - name: cursor
          in: query
          description: The next_cursor of the previous page, from any gateway. It replaces from, to and allow_gaps. It expires with the retention of its snapshot, at an accepted loss, and for a min_snapshot above it.
          schema: {type: string}
      responses:
        "200":
          description: All chunks or one page, in key order, from the snapshot of the first page.
          headers: *snapshotHeaders
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ChunkPage"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/datasets/{dataset}/changes:
    get:
      operationId: listChanges
      summary: List the key ranges that have changed since a snapshot
      description: Give either since or cursor. history_expired means that any key may have changed.
      parameters:
        - $ref: "#/components/parameters/Dataset"
        - $ref: "#/components/parameters/MinSnapshot"
        - $ref: "#/components/parameters/AllowStale"
        - {name: since, in: query, schema: {$ref: "#/components/schemas/Number"}}
        - {name: cursor, in: query, description: "The next_cursor of the previous answer. Unlike since, it detects a rebuilt cluster.", schema: {type: string}}
        - {name: wait, in: query, description: "Delay an empty answer until the dataset changes, for at most this duration or 45s. Up to 5m is accepted.", schema: {type: string}, example: 30s}
      responses:
        "200":
          description: The changed ranges, merged and in key order.
          headers: *snapshotHeaders
          content:
            application/json:
              schema: {$ref: "#/components/schemas/ChangeFeed"}
        default: {$ref: "#/components/responses/Problem"}
  /v1/datasets/{dataset}/snapshots/{snapshot}/versions/{version}/{sha256}:
    description: The url of a listed chunk.
    parameters:
      - $ref: "#/components/parameters/Dataset"
      - $ref: "#/components/parameters/VisibleFrom"
      - $ref: "#/components/parameters/Version"
      - {name: sha256, in: path, required: true, schema: {$ref: "#/components/schemas/SHA256"}}
      - $ref: "#/components/parameters/MinSnapshot"
      - $ref: "#/components/parameters/AllowStale"
    get:
      operationId: getVersion
      summary: Read the immutable bytes of a visible or retained version
      parameters: &conditionParameters
        - {name: Range, in: header, description: One byte range. A list is ignored., schema: {type: string}}
        - {name: If-Range, in: header, schema: {type: string}}
        - {name: If-Match, in: header, schema: {type: string}}
        - {name: If-None-Match, in: header, schema: {type: string}}
      responses: &versionResponses
        "200":
          description: The whole version.
          headers: &versionHeaders
            Chunksched-Snapshot: {$ref: "#/components/headers/Snapshot"}
            Chunksched-Stale: {$ref: "#/components/headers/Stale"}
            Chunksched-Proven: {$ref: "#/components/headers/Proven"}
            Chunksched-Worker: {$ref: "#/components/headers/Worker"}
            Chunksched-Newest-Snapshot: {description: "The gateway's snapshot, only for a replaced version. It is no base for a change.", schema: {$ref: "#/components/schemas/Number"}}
            ETag: {description: "The SHA-256 in quotes, for a table with its name.", schema: {type: string}}
          content:
            application/octet-stream: {}
        "206":
          description: The bytes that Content-Range names.
          headers: *versionHeaders
          content:
            application/octet-stream: {}
        "304": {description: If-None-Match matches.}
        default: {$ref: "#/components/responses/Problem"}
    head:
      operationId: headVersion
      summary: Get the size and ETag of a version
      parameters: *conditionParameters
      responses:
        "200":
          description: The headers of a GET.
          headers: *versionHeaders
        default: {description: "The status of a GET, without a body."}
  /v1/datasets/{dataset}/snapshots/{snapshot}/versions/{version}/{sha256}/{file}:
    description: The url of a listed table.
    parameters:
      - $ref: "#/components/parameters/Dataset"
      - $ref: "#/components/parameters/VisibleFrom"
      - $ref: "#/components/parameters/Version"
      - {name: sha256, in: path, required: true, schema: {$ref: "#/components/schemas/SHA256"}}
      - {name: file, in: path, required: true, description: NAME.parquet or NAME.jsonl., schema: {type: string}}
      - $ref: "#/components/parameters/MinSnapshot"
      - $ref: "#/components/parameters/AllowStale"
    get:
      operationId: getTable
      summary: Read the immutable bytes of one table of a version
      parameters: *conditionParameters
      responses: *versionResponses
  /v1/datasets/{dataset}/snapshots/{snapshot}/versions/{version}:
    description: A version without a check of its SHA-256. It is not cacheable.
    parameters:
      - $ref: "#/components/parameters/Dataset"
      - $ref: "#/components/parameters/VisibleFrom"
      - $ref: "#/components/parameters/Version"
      - $ref: "#/components/parameters/MinSnapshot"
      - $ref: "#/components/parameters/AllowStale"
    get:
      operationId: getVersionByNumber
      summary: Read a version without naming its SHA-256
      parameters: *conditionParameters
      responses: *versionResponses
  /v1/datasets/{dataset}/rows:
    get:
      operationId: getRows
      summary: Stream the rows with keys in [from, to)
      parameters:
        - $ref: "#/components/parameters/Dataset"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - $ref: "#/components/parameters/AllowGaps"
        - $ref: "#/components/parameters/MinSnapshot"
        - $ref: "#/components/parameters/AllowStale"
        - $ref: "#/components/parameters/Snapshot"
        - $ref: "#/components/parameters/Table"
        - name: where
          in: query
          description: Conditions of the form FIELD:VALUE[,VALUE...], which must all hold; see filters.md. In JSON Lines, a field that no row of the key range has gives unknown_field, and one that cannot be compared gives wrong_type.
          explode: true
          schema: {type: array, maxItems: 16, items: {type: string}}
        - {name: fields, in: query, description: "Top-level fields, separated by commas.", schema: {type: string}}
        - {name: allow_unknown_fields, in: query, description: "Accept a field that no row of JSON Lines in the key range has, to resume an answer.", schema: {type: boolean, default: false}}
        - {name: limit, in: query, description: "End after this many rows, and the other rows of the last one's key.", schema: {type: integer, minimum: 1}}
        - {name: explain, in: query, description: "Run the query, and answer with what that took instead of the rows.", schema: {type: boolean, default: false}}
        - {name: format, in: query, description: "arrow gives an Arrow IPC stream, and needs Parquet.", schema: {type: string, enum: [jsonl, arrow], default: jsonl}}
        - {name: follow, in: query, description: "Keep sending new and corrected rows, in batches with the markers of FollowMarker. It excludes to, limit, snapshot, explain and the format arrow.", schema: {type: boolean, default: false}}
        - {name: cursor, in: query, description: "With follow, instead of from: resume after the marker with this cursor.", schema: {type: string}}
        - &progress
          name: Chunksched-Progress
          in: header
          description: With true, every answer has an end marker, and markers between rows have next_key, below which all rows have been sent.
          schema: {type: boolean}
        - &endMarker
          name: Chunksched-End-Marker
          in: header
          description: 'With true, an answer of unknown length repeats this header, and ends with the byte 0x1E and {"status":200}.'
          schema: {type: boolean}
        - &keepAlive
          name: Chunksched-Keep-Alive
          in: header
          description: 'An answer with an end marker has the byte 0x1E and {"status":102} after each silence of this many milliseconds, or of 100 if that is more.'
          schema: {type: integer, minimum: 0}
      responses: &rowsResponses
        "200":
          description: JSON Lines in key order, with equal keys as in the file.
          headers: &streamHeaders
            Chunksched-Snapshot: {$ref: "#/components/headers/Snapshot"}
            Chunksched-Stale: {$ref: "#/components/headers/Stale"}
            Chunksched-Proven: {$ref: "#/components/headers/Proven"}
            Chunksched-Worker: {$ref: "#/components/headers/Worker"}
          content:
            application/x-ndjson: {}
            application/vnd.apache.arrow.stream: {}
            application/json:
              schema: {$ref: "#/components/schemas/Explanation"}
        default: {$ref: "#/components/responses/Problem"}
    post:
      operationId: postRows
      summary: Stream rows, with the parameters of GET as a JSON object of up to 8 MiB
      parameters:
        - $ref: "#/components/parameters/Dataset"
        - *progress
        - *endMarker
        - *keepAlive
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              properties:
                fields: {type: array, minItems: 1, items: {type: string}}
                where:
                  description: Alternatives, each from a field to its values or its range. Up to 100,000 values in all.
                  type: array
                  minItems: 1
                  maxItems: 256
                  items:
                    type: object
                    maxProperties: 16
                    additionalProperties:
                      oneOf:
                        - {type: array, items: {type: [string, number, boolean, "null"]}}
                        - {type: object, minProperties: 1, additionalProperties: false, properties: {gte: {type: [string, number]}, lt: {type: [string, number]}}}
      responses: *rowsResponses
  /v1/datasets/{dataset}/query:
    post:
      operationId: runQuery
      summary: Run a query on the workers' engines
      description: The query may run on several replicas of a chunk, so it must have no side effects.
      parameters:
        - $ref: "#/components/parameters/Dataset"
        - $ref: "#/components/parameters/From"
        - $ref: "#/components/parameters/To"
        - $ref: "#/components/parameters/AllowGaps"
        - $ref: "#/components/parameters/MinSnapshot"
        - $ref: "#/components/parameters/AllowStale"
        - name: require_agreement
          in: query
          description: Return only bytes on which the engines of two operators agree, in blocks of 32 KiB. A further operator is asked if they fail or differ, or after three heartbeat intervals. With false, one worker can forge the answer.
          schema: {type: boolean, default: true}
      requestBody:
        description: Passed to each engine unchanged, with Content-Type and Accept. At most 1 MiB by default, and 4 MiB with --max-query-body.
        content:
          "*/*": {}
      responses:
        "200":
          description: The engines' answers, concatenated in key order.
          headers: *streamHeaders
          content:
            "*/*": {}
        default: {$ref: "#/components/responses/Problem"}
  /healthz:
    get:
      operationId: getHealth
      summary: Check that the process runs
      responses:
        "200": {description: The process runs.}
  /readyz:
    get:
      operationId: getReadiness
      summary: Check that the gateway serves queries
      responses:
        "200": {description: The gateway answers queries without allow_stale.}
        "503": {description: "The gateway is starting, shutting down, or stale without --serve-stale."}
  /metrics:
    get:
      operationId: getMetrics
      summary: Get Prometheus metrics
      responses:
        "200": {description: The Prometheus exposition format.}
        "404": {description: "The port is not on loopback, and --public-metrics is not set."}
components:
  parameters:
    Dataset: {name: dataset, in: path, required: true, schema: {type: string}}
    VisibleFrom:
      name: snapshot
      in: path
      required: true
      description: The first snapshot that showed the version. A gateway that is behind it waits briefly.
      schema: {$ref: "#/components/schemas/Number"}
    Version: {name: version, in: path, required: true, schema: {$ref: "#/components/schemas/Number"}}
    From:
      name: from
      in: query
      description: The first key. The default is the start of the dataset.
      schema: {$ref: "#/components/schemas/Key"}
    To:
      name: to
      in: query
      description: The key after the last. The default is the end of the dataset.
      schema: {$ref: "#/components/schemas/Key"}
    AllowGaps:
      name: allow_gaps
      in: query
      description: Skip keys that no visible chunk covers.
      schema: {type: boolean, default: false}
    MinSnapshot:
      name: min_snapshot
      in: query
      description: Wait for this snapshot, 3 s with the default settings, then fail with snapshot_behind.
      schema: {$ref: "#/components/schemas/Number"}
    Snapshot:
      name: snapshot
      in: query
      description: Answer from exactly this snapshot, within the retention.
      schema: {$ref: "#/components/schemas/Number"}
    Table:
      name: table
      in: query
      description: Select this table of each chunk, whose format must be zip. A listing then has the url, size and format of a plain file.
      schema: {type: string}
    AllowStale:
      name: allow_stale
      in: query
      description: Accept a marked answer of a stale gateway instead of stale_snapshot. The gateway's --serve-stale makes it the default. Listed URLs repeat the parameter.
      schema: {type: boolean, default: false}
  headers:
    Snapshot:
      description: A snapshot in which the answer was current, or that of the error. For a replaced version, it precedes the replacement.
      schema: {$ref: "#/components/schemas/Number"}
    Stale:
      description: Present if the snapshot is not known to have been the newest within grace_window.
      schema: {type: string, const: "true"}
    Proven:
      description: Whether every byte, and the end of the answer, is verified. Always false for an engine's answer.
      schema: {type: boolean}
    Worker:
      description: The worker that sent the first bytes, possibly for an earlier query. Absent if the gateway has computed the rows.
      schema: {type: string}
  responses:
    Problem:
      description: An RFC 9457 problem document. Statuses 429 and 503 carry Retry-After.
      content:
        application/problem+json:
          schema: {$ref: "#/components/schemas/Problem"}
  schemas:
    Key: {type: integer, format: int64}
    Number: {type: integer, format: int64, minimum: 0, description: Below 2^53.}
    KeyRange:
      type: object
      description: The half-open range [start, end).
      required: [start, end]
      properties:
        start: {$ref: "#/components/schemas/Key"}
        end: {$ref: "#/components/schemas/Key"}
    DatasetList:
      type: object
      required: [snapshot, datasets]
      properties:
        snapshot: {$ref: "#/components/schemas/Number"}
        datasets: {type: array, items: {$ref: "#/components/schemas/Dataset"}}
    Dataset:
      type: object
      required: [name, key_field, replicas, chunk_count, size, start, end, ranges]
      properties:
        name: {type: string}
        key_field: {type: string, description: "FIELD, or FIELD,TABLE=FIELD,... if some tables have another one."}
        replicas: {type: integer, description: The replica floor.}
        chunk_count: {type: integer}
        size: {type: integer, format: int64, description: Bytes of the visible chunks.}
        start: {type: [integer, "null"], format: int64}
        end: {type: [integer, "null"], format: int64}
        ranges: {type: array, maxItems: 1000, items: {$ref: "#/components/schemas/KeyRange"}}
        ranges_truncated: {type: boolean}
        finalized_key: {$ref: "#/components/schemas/Key", description: No reorganization is expected below it. Absent if it was never set.}
        indexes: {type: object, description: The indexed fields of each table., additionalProperties: {type: array, items: {type: string}}}
    Explanation:
      type: object
      required: [snapshot, row_count, size, index, pages, reasons]
      properties:
        snapshot: {$ref: "#/components/schemas/Number"}
        row_count: {type: integer, format: int64}
        size: {type: integer, format: int64, description: Bytes of the rows.}
        index: &pathUsage
          type: object
          required: [chunk_count, size, request_count]
          properties:
            chunk_count: {type: integer}
            size: {type: integer, format: int64, description: Bytes read.}
            request_count: {type: integer, format: int64}
        pages: *pathUsage
        reasons: {type: array, description: Some causes of reading pages., items: {type: string}}
    Schema:
      type: object
      properties:
        format: {type: string, enum: [jsonl, parquet, zip, opaque]}
        columns: {type: object, description: The type of each column of Parquet., additionalProperties: {type: string}}
        tables: {type: object, description: The tables of the format zip., additionalProperties: {$ref: "#/components/schemas/Schema"}}
    ChunkPage:
      type: object
      required: [snapshot, chunks]
      properties:
        snapshot: {$ref: "#/components/schemas/Number"}
        stale: {type: boolean, description: Present with the header Chunksched-Stale.}
        chunks: {type: array, items: {$ref: "#/components/schemas/Chunk"}}
        next_cursor: {type: string, description: Absent on the last page.}
    ChangeFeed:
      type: object
      required: [snapshot, since, ranges, next_cursor]
      properties:
        snapshot: {$ref: "#/components/schemas/Number"}
        since: {$ref: "#/components/schemas/Number"}
        ranges:
          type: array
          items:
            $ref: "#/components/schemas/KeyRange"
            properties:
              rows_unchanged: {type: boolean, description: "Only compactions have replaced its chunks. Absent if false."}
        next_cursor: {type: string}
    FollowMarker:
      description: The JSON object between the byte 0x1E and a line feed in a followed stream, unless that is a Problem.
      type: object
      required: [status]
      properties:
        status: {type: integer, enum: [102, 205, 206], description: "102 is a keep-alive, 205 voids the rows of earlier batches in [from, to), and 206 ends a batch."}
        from: {$ref: "#/components/schemas/Key"}
        to: {$ref: "#/components/schemas/Key"}
        snapshot: {$ref: "#/components/schemas/Number"}
        next_key: {$ref: "#/components/schemas/Key", description: The batches so far have exactly the selected rows of the snapshot below this key.}
        finalized_key: {$ref: "#/components/schemas/Key"}
        gap_end: {$ref: "#/components/schemas/Key", description: The end of the gap at next_key at which the stream waits.}
        cursor: {type: string}
    SHA256: {type: string, pattern: "^[0-9a-f]{64}$"}
    Chunk:
      type: object
      required: [start, end, version, size, url, replicas]
      properties:
        start: {$ref: "#/components/schemas/Key"}
        end: {$ref: "#/components/schemas/Key"}
        version: {$ref: "#/components/schemas/Number"}
        size: {type: integer, format: int64}
        format: {type: string, enum: [jsonl, parquet, zip, opaque], description: Absent while the version has no root.}
        sha256: {$ref: "#/components/schemas/SHA256"}
        url: {type: string, format: uri-reference}
        replicas: {type: array, description: "Worker names. For a chunk that is still in parts, the holders of all parts.", items: {type: string}}
        parts:
          type: array
          description: Present while the chunk is in parts. A read needs one holder of each.
          items:
            type: object
            required: [start, end, replicas]
            properties:
              start: {$ref: "#/components/schemas/Key"}
              end: {$ref: "#/components/schemas/Key"}
              replicas: {type: array, items: {type: string}}
    Problem:
      type: object
      required: [type, title, status, code, detail]
      properties:
        type: {type: string, const: "about:blank"}
        title: {type: string}
        status: {type: integer}
        detail: {type: string}
        gap: {$ref: "#/components/schemas/KeyRange"}
        code:
          type: string
          enum:
            - invalid_parameter
            - invalid_cursor
            - invalid_body
            - unknown_field
            - wrong_type
            - query_rejected
            - unknown_route
            - unknown_dataset
            - unknown_version
            - unknown_table
            - range_gap
            - method_not_allowed
            - version_expired
            - snapshot_expired
            - cursor_expired
            - history_expired
            - precondition_failed
            - body_too_large
            - range_not_satisfiable
            - not_rows
            - unsupported_data
            - scan_limit
            - no_schema
            - schema_changed
            - too_many_queries
            - gateway_overloaded
            - internal
            - no_engine
            - engine_failed
            - no_agreement
            - not_ready
            - snapshot_behind
            - stale_snapshot
            - root_unknown
            - chunk_unavailable
            - workers_overloaded
            - query_timeout
            - http_version_not_supported
