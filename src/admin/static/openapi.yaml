openapi: 3.1.0
info:
  title: tabletdb admin API
  version: "1"
  description: >-
    Every node serves this API on its admin port, and a command applies to the whole cluster. An empty request
    body is an empty object. Times are seconds since the Unix epoch.
servers: [{url: /}]
security: [{token: []}]

components:
  securitySchemes:
    token: {type: http, scheme: bearer, description: Required if the node has an admin token.}
  responses:
    Error: &error
      description: >-
        400: an invalid argument. 401: a missing or wrong token. 403: a foreign origin or host. 404: an unknown
        command or object. 409: a conflicting change. 503: a temporary failure. 500: any other failure.
      content:
        application/json:
          schema: {type: object, required: [error], properties: {error: {type: string}}}
  schemas:
    Count: &count {type: integer, minimum: 0}
    Number: &number {type: number}
    Text: &text {type: string}
    TextList: &texts {type: array, items: *text}
    Flag: &flag {type: boolean}
    Id: &id {type: string, pattern: "^[0-9a-f]{32}$"}
    Target: &target {type: string, description: "KEYSPACE or KEYSPACE.TABLE; by default, all tables"}
    Table: &table {type: string, description: KEYSPACE.TABLE}
    Range: &range {type: string, pattern: "^[0-9]+-[0-9]+$", description: DEPTH-INDEX}
    Location: &location {type: string, description: "s3://BUCKET/PREFIX?endpoint=URL&region=NAME, or an absolute path"}
    NodeState: &node_state {enum: [active, decommissioning, removed]}
    Standby: &standby
      type: [object, "null"]
      properties:
        restore_job: *id
        state: {enum: [restoring, following, promoting, promoted]}
        location: *location
        stream: *id
        replayed_time: {type: [number, "null"], description: The cluster has the primary's writes up to this time.}
        message: {type: string, description: Why the replay waits or has stopped.}
        accepts_data_loss: *flag
        copied_role_versions: {type: array, items: *count, description: The versions of the cluster record that have copied roles from the primary.}
    Cluster: &cluster
      type: object
      properties:
        version: *count
        id: *id
        name: *text
        datacenter: *text
        role: {enum: [primary, standby]}
        standby: *standby
        is_fenced: {type: boolean, description: "Its standby was promoted, so it refuses writes."}
        is_balancer_paused: *flag
        is_compaction_paused: *flag
        is_upload_paused: *flag
        compaction_bytes_per_second: *count
        stream_bytes_per_second: *count
        upload_bytes_per_second: *count
        format:
          type: object
          properties:
            required_version: *count
            active_version: *count
            activation_time: {type: [number, "null"]}
    ReplicaCounts: &counts
      type: object
      properties: &counts_fields
        replica_count: *count
        live_bytes: *count
        incoming_move_count: *count
        outgoing_move_count: *count
        pending_cleanup_count: *count
        running_compaction_count: *count
        pending_major_compaction_count: *count
    Space: &space
      type: object
      properties: &space_fields
        live_bytes: *count
        backup_bytes: *count
        stream_bytes: *count
        compaction_bytes: *count
        reader_bytes: *count
        deleting_bytes: *count
    Storage: &storage
      type: object
      properties:
        log_bytes: *count
        memtable_bytes: *count
        flush_count: *count
        flushed_bytes: *count
        compaction_count: *count
        compacted_bytes: *count
        scrubbed_bytes: *count
        cancelled_compaction_count: *count
        running_compaction_count: *count
    Uploads: &uploads
      type: object
      properties:
        pending_file_count: *count
        pending_bytes: *count
        uploaded_file_count: *count
        uploaded_bytes: *count
        uploaded_cleaned_up_file_count: *count
        max_release_delay_seconds: *number
    Clients: &clients
      type: object
      properties:
        connection_count: *count
        compressed_request_count: *count
        shed_request_count: *count
        owned_request_count: *count
        misrouted_request_count: *count
        commit_wait_count: *count
    Shard: &shard
      type: object
      properties:
        node_used_bytes: *count
        counts: *counts
        space: *space
        reclaimable: {type: object, additionalProperties: *count}
        storage: *storage
        uploads: *uploads
        disk_error_count: *count
        disk_failure: *text
        clients: *clients
    Node: &node
      type: object
      properties:
        <<: *counts_fields
        name: *text
        id: *id
        host: *text
        admin_port: *count
        rack: *text
        newest_format_version: *count
        is_up: *flag
        capacity_bytes: *count
        used_bytes: *count
        state: *node_state
        lagging_replica_count: *count
        missed_write_count: *count
        lag_seconds: *number
        catch_up_error: *text
        clients: *clients
        disk_failure: *text
        shards: {type: array, items: *shard}
    NodeSpace: &node_space
      type: object
      properties:
        <<: *space_fields
        name: *text
        is_up: *flag
        capacity_bytes: *count
        used_bytes: *count
        log_bytes: *count
        reserved_bytes: *count
        unexpired_bytes: *count
        reclaimable_bytes: *count
        reclaim_blockers:
          type: array
          items:
            type: object
            properties:
              blocker: {type: string, enum: [compaction, low_yield, repair, overlap, backup, paused]}
              reclaimable_bytes: *count
    BackupSpace: &backup_space
      type: object
      properties: {backup: *id, node: *text, held_bytes: *count}
    NodePlan: &node_plan
      type: object
      properties:
        name: *text
        rack: *text
        capacity_bytes: *count
        used_bytes: *count
        sent_bytes: *count
        received_bytes: *count
        resulting_bytes: *count
        backup_bytes: *count
        is_up: {type: boolean}
    NodeChange: &node_change
      type: object
      properties: {name: *text, id: *id, state: *node_state}
    Replica: &replica
      type: object
      properties: {node: *text, shard: *count, incarnation: *id, role: {enum: [voter, rebuilding, joining]}}
    Tablet: &tablet
      type: object
      properties: &tablet_fields
        table: *text
        range: *range
        version: *count
        is_splitting: *flag
        is_merging: *flag
        destination: {oneOf: [*replica, {type: "null"}]}
        replicas: {type: array, items: *replica}
    Move: &move
      type: object
      properties: &move_fields
        id: *id
        table: *text
        range: *range
        source: *text
        destination: *text
        destination_shard: *count
        stage: {enum: [streaming, handoff, cleanup, done, aborted]}
        total_bytes: *count
        sent_bytes: *count
        forwarded_write_count: *count
        start_time: *number
        commit_time: *number
        end_time: *number
        handoff_duration_seconds: *number
        compaction_wait_seconds: *number
        overlapped_split_compaction: *flag
        overlapped_major_compaction: *flag
        overlapped_flush: *flag
        overlapped_backup_pin: *flag
        dropped_files: *texts
        abort_reason: *text
    ListedMove: &listed_move
      type: object
      properties: {<<: *move_fields, source_shard: *count}
    Job: &job
      type: object
      properties:
        id: *id
        state: {enum: [preparing, transferring, complete, failed, cancelled]}
        location: *location
        tables: *texts
        total_bytes: *count
        transferred_bytes: *count
        start_time: *number
        end_time: *number
        message: *text
    StoredBackup: &stored_backup
      type: object
      properties:
        id: *id
        state: {enum: [complete, incomplete, unreadable, damaged]}
        start_time: *number
        is_scheduled: *flag
        tables: *texts
        file_count: *count
        total_bytes: *count
        message: *text
    Schedule: &schedule
      type: object
      properties:
        location: *location
        keyspace: *text
        tables: {type: array, items: *text}
        interval_seconds: *number
        retained_count: *count
        next_start_time: *number
        running_backup: {type: [string, "null"]}
        last_complete_backup: {type: [string, "null"]}
        message: *text
    ContinuousBackup: &continuous_backup
      type: object
      properties:
        stream:
          type: [object, "null"]
          properties:
            id: *id
            location: *location
            start_time: *number
            lag_seconds: *number
            progress:
              type: object
              properties:
                watermark_time: {type: [number, "null"]}
                earliest_restore_time: {type: [number, "null"]}
                last_gap_end_time: {type: [number, "null"]}
                last_gap_cause: *text
                message: *text
    MoveFlow: &flow
      type: object
      properties:
        destination: *text
        running_count: *count
        done_count: *count
        aborted_count: *count
        sent_bytes: *count
        recently_sent_bytes: *count
    Forecast: &forecast
      type: object
      properties:
        excess_bytes: *count
        backup_bytes: {type: integer, description: The part of the excess that only backups hold.}
        relief_seconds: {type: [integer, "null"], description: Until there is no excess.}
        runway_seconds: {type: [integer, "null"], description: Until client writes are refused.}
        is_growth_hidden: {type: boolean, description: "Moves change the node's disk use, so its runway is uncertain."}
    HeldBytes: &held_bytes
      type: object
      properties:
        live: *count
        log: *count
        backup: *count
        stream: *count
        compaction: *count
        reader: *count
        deleting: *count
        reserved: *count
    DownNodeOverview: &down_node
      type: object
      properties: &down_node_fields
        name: *text
        rack: *text
        is_up: *flag
        capacity_bytes: *count
        state: *node_state
        newest_format_version: *count
        lag:
          type: object
          properties: {lagging_replica_count: *count, missed_write_count: *count, lag_seconds: *number}
    UpNodeOverview: &up_node
      type: object
      properties:
        <<: *down_node_fields
        used_bytes: *count
        write_limit_bytes: *count
        held_bytes: *held_bytes
        writable_bytes: *count
        unexpired_bytes: *count
        reclaimable_bytes:
          type: object
          description: By what prevents reclaiming them.
          additionalProperties: *count
        backups: {type: array, items: {type: object, properties: {id: *id, held_bytes: *count}}}
        clock:
          type: object
          properties: {is_synchronized: *flag, skew_seconds: *number, uncertainty_seconds: *number}
        counts: *counts
        uploads: *uploads
        forecast: *forecast
        used_bytes_history: {type: array, items: {type: [integer, "null"]}}
        flows: {type: array, items: *flow}
        oldest_moves: {type: array, items: *move}
        last_aborted_move: {oneOf: [*move, {type: "null"}]}
        max_compaction_wait_seconds: *number
        max_cleanup_seconds: *number
    TableOverview: &table_overview
      type: object
      properties: {name: *text, comment: *text, live_bytes: *count}
    RequestPoint: &request_point
      type: object
      properties: {requests_per_second: *number, failure_count: *count, p99_seconds: *number}
    Selection:
      type: object
      properties: &selection_fields
        limit: {type: integer, minimum: 1, maximum: 10000, default: 10}
        node: {type: string, description: Only the figures of this node.}
    Load:
      type: object
      description: Of the requests to replicas in the last 10 to 20 seconds.
      properties: &load_fields
        reads_per_second: *number
        writes_per_second: *number
        read_p99_seconds: *number
        write_p99_seconds: *number
        read_bytes_per_second: *number
        written_bytes_per_second: *number
    NodeLoad: &node_load
      type: object
      properties: {<<: *load_fields, node: *text, is_up: *flag, is_slow: *flag, response_seconds: *number}
    TableLoad: &table_load {type: object, properties: {<<: *load_fields, table: *text}}
    TabletLoad: &tablet_load {type: object, properties: {<<: *load_fields, table: *text, range: *range, node: *text}}
    HotPartition: &hot_partition
      type: object
      properties: {table: *text, key: *text, node: *text, reads_per_second: *number, writes_per_second: *number}
    LargePartition: &large_partition
      type: object
      properties: {table: *text, key: *text, node: *text, size_bytes: *count}
    SlowQuery: &slow_query
      type: object
      properties:
        end_time: *number
        duration_seconds: *number
        statement: *text
        partition_key: *text
        client: *text
        role: *text
        response_bytes: *count
        error: *text
        node: *text
    Client: &client
      type: object
      properties:
        host: *text
        driver: *text
        application: *text
        role: *text
        connection_count: *count
        request_count: *count
        requests_per_second: *number
        shed_per_second: *number
        queue_wait_seconds: *number

paths:
  /healthz:
    get:
      summary: Succeeds while the node runs
      security: []
      responses: {"200": {description: The node runs.}}
  /readyz:
    get:
      summary: Succeeds if the node is active, reaches at least half of the nodes, and is not comparing its replicas after a restart
      security: []
      responses: {"200": {description: The node is ready.}, default: *error}
  /metrics:
    get:
      summary: Returns the metrics of this node
      responses: {"200": {description: The Prometheus text format., content: {text/plain: {}}}, default: *error}
  /v1/status:
    post:
      summary: Returns the nodes and their work in progress
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  cluster: *cluster
                  nodes: {type: array, items: *node}
                  tablet_count: *count
                  moving_tablet_count: *count
                  splitting_tablet_count: *count
                  rebuilding_tablet_count: *count
                  under_replicated_tablet_count: *count
                  unavailable_tablet_count: *count
                  metadata_freeze_reason: *text
                  backup_warnings: *texts
  /v1/overview:
    post:
      summary: Returns what the dashboard shows; a history has one element for each step
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {window_seconds: {type: integer, minimum: 60, maximum: 86400, default: 300}}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  time: *number
                  start_time: *number
                  step_seconds: *number
                  step_count: *count
                  cluster: *cluster
                  metadata_freeze_reason: *text
                  level_fraction: *number
                  nodes: {type: array, items: {anyOf: [*up_node, *down_node]}}
                  tables: {type: array, items: *table_overview}
                  replication:
                    type: object
                    properties: {under_replicated_tablet_count: *count, unavailable_tablet_count: *count}
                  latest_reads: *request_point
                  latest_writes: *request_point
                  reads: {type: array, items: *request_point}
                  writes: {type: array, items: *request_point}
  /v1/top:
    post:
      summary: Returns the load of all nodes, and of the busiest tables, tablets and partitions
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {<<: *selection_fields, target: *target, by_latency: *flag}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  nodes: {type: array, items: *node_load}
                  tables: {type: array, items: *table_load}
                  tablets: {type: array, items: *tablet_load}
                  partitions: {type: array, items: *hot_partition}
                  unresponsive_nodes: *texts
  /v1/large-partitions:
    post:
      summary: Returns the largest partitions; repeat it until no file is pending
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {<<: *selection_fields, target: *target}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  partitions: {type: array, items: *large_partition}
                  pending_file_count: *count
                  unresponsive_nodes: *texts
  /v1/slow-queries:
    post:
      summary: Returns the slowest recent requests
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {<<: *selection_fields, last: {type: integer, default: 3600, description: Seconds.}}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  queries: {type: array, items: *slow_query}
                  unresponsive_nodes: *texts
  /v1/clients:
    post:
      summary: Returns the connected clients, busiest first
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {<<: *selection_fields}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  clients: {type: array, items: *client}
                  client_count: *count
                  unresponsive_nodes: *texts
  /v1/space:
    post:
      summary: Returns the holders of the disk space of each node
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {nodes: {type: array, items: *node_space}, backups: {type: array, items: *backup_space}}
  /v1/settlement:
    post:
      summary: Returns whether the cluster is balanced and cleaned up, and has at least the given number of nodes
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {nodes: *count}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {is_settled: *flag, waiting_for: *text}
  /v1/tablet/list:
    post:
      summary: Lists tablets and their replicas
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {target: *target}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {tablets: {type: array, items: *tablet}}
  /v1/tablet/show:
    post:
      summary: Returns one tablet and what it waits for
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [target, range]
              properties: {target: *table, range: *range}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {<<: *tablet_fields, move_id: {type: [string, "null"]}, waiting_for: *text}
  /v1/tablet/moves:
    post:
      summary: Lists running and recent moves
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {moves: {type: array, items: *listed_move}}
  /v1/tablet/move:
    post:
      summary: Starts a move
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [target, range, from, to]
              properties: {target: *table, range: *range, from: *text, to: *text, shard: *count}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {id: *id}
  /v1/tablet/split:
    post:
      summary: Starts a split
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [target, range]
              properties: {target: *table, range: *range}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {}
  /v1/tablet/merge:
    post:
      summary: Starts the merge of a tablet with its sibling
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [target, range]
              properties: {target: *table, range: *range}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {}
  /v1/tablet/repair:
    post:
      summary: Repairs one tablet
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [target, range]
              properties: {target: *table, range: *range}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {repaired_partition_count: *count}
  /v1/tablet/accept-data-loss:
    post:
      summary: Lets tablets with too few intact replicas rebuild from the remaining ones
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {target: *target}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {tablet_count: *count}
  /v1/node/plan:
    post:
      summary: Computes the moves of a scale-out and changes nothing. Without a bandwidth it measures the rate for 3 s
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {nodes: *count, disk_capacity: *count, rack: *text, bandwidth: *count}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  move_count: *count
                  moved_bytes: *count
                  node_bytes_per_second: *count
                  duration_seconds: *number
                  warning: *text
                  nodes: {type: array, items: *node_plan}
  /v1/node/remove:
    post:
      summary: Removes a dead node, or replaces it with a running one
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties: {name: *text, with: *text, accept_data_loss: *flag}
      responses:
        default: *error
        "200":
          description: Success.
          content: {application/json: {schema: *node_change}}
  /v1/node/decommission:
    post:
      summary: Starts or cancels the decommissioning of a running node
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [name]
              properties: {name: *text, cancel: *flag, accept_fewer_racks: *flag}
      responses:
        default: *error
        "200":
          description: Success.
          content: {application/json: {schema: *node_change}}
  /v1/node/progress:
    post:
      summary: Returns the progress of a removal or decommissioning
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties: {id: *id}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  is_settled: *flag
                  waiting_for: *text
                  state: *node_state
                  replica_count: *count
                  rebuild_count: *count
  /v1/metadata/rebuild:
    post:
      summary: Rebuilds a restored or wiped etcd from the nodes
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {skip_unreachable: *flag}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {was_frozen: *flag, record_count: *count, skipped_nodes: *texts, diverged_records: *texts}
  /v1/upgrade/finalize:
    post:
      summary: Activates the newest format version once every node supports it
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {previous_version: *count, active_version: *count}
  /v1/flush:
    post:
      summary: Writes memtables to SSTables
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {target: *target}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {replica_count: *count, skipped_nodes: {type: array, items: {type: string}}}
  /v1/compact/start:
    post:
      summary: Starts a major compaction
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {target: *target}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {replica_count: *count, skipped_nodes: {type: array, items: {type: string}}, compaction_id: *count}
  /v1/compact/status:
    post:
      summary: Counts the replicas whose major compaction is pending
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {target: *target, compaction_id: *count}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {replica_count: *count, skipped_nodes: {type: array, items: {type: string}}}
  /v1/throttle:
    post:
      summary: Sets limits in bytes per second for each node; 0 removes one
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties: {compaction: *count, stream: *count, upload: *count}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {cluster: *cluster}
  /v1/balancer/pause:
    post:
      summary: Stops the planning of moves
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {cluster: *cluster}
  /v1/balancer/resume:
    post:
      summary: Resumes the planning of moves
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {cluster: *cluster}
  /v1/compaction/pause:
    post:
      summary: Pauses compactions
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {cluster: *cluster}
  /v1/compaction/resume:
    post:
      summary: Resumes compactions
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {cluster: *cluster}
  /v1/backup/pause:
    post:
      summary: Pauses the uploads of backups
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {cluster: *cluster}
  /v1/backup/resume:
    post:
      summary: Resumes the uploads of backups
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {cluster: *cluster}
  /v1/backup/create:
    post:
      summary: Starts a backup
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [location]
              properties: {location: *location, keyspace: *text, table: {type: array, items: *text}}
      responses:
        default: *error
        "200":
          description: Success.
          content: {application/json: {schema: *job}}
  /v1/backup/status:
    post:
      summary: Lists running and recent jobs
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties:
                  backups: {type: array, items: *job}
                  restores: {type: array, items: *job}
                  verifications: {type: array, items: *job}
                  deletions: {type: array, items: *job}
                  warnings: *texts
  /v1/backup/list:
    post:
      summary: Lists the backups in a store, oldest first
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [location]
              properties: {location: *location}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {backups: {type: array, items: *stored_backup}}
  /v1/backup/verify:
    post:
      summary: Starts the verification of a backup, by default the newest
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [location]
              properties: {location: *location, id: *id}
      responses:
        default: *error
        "200":
          description: Success.
          content: {application/json: {schema: *job}}
  /v1/backup/delete:
    post:
      summary: Starts the deletion of a backup
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [location, id]
              properties: {location: *location, id: *id, force: {type: boolean}}
      responses:
        default: *error
        "200":
          description: Success.
          content: {application/json: {schema: *job}}
  /v1/backup/cancel:
    post:
      summary: Cancels a job
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [id]
              properties: {id: *id}
      responses:
        default: *error
        "200":
          description: Success.
          content: {application/json: {schema: *job}}
  /v1/backup/schedule/set:
    post:
      summary: Replaces the backup schedule
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [location, every, keep]
              properties:
                location: *location
                keyspace: *text
                table: {type: array, items: *text}
                every: {type: integer, minimum: 1, description: The interval in seconds.}
                keep: {type: integer, minimum: 1, description: The number of backups to retain.}
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {schedule: {oneOf: [*schedule, {type: "null"}]}}
  /v1/backup/schedule/show:
    post:
      summary: Returns the backup schedule
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {schedule: {oneOf: [*schedule, {type: "null"}]}}
  /v1/backup/schedule/clear:
    post:
      summary: Removes the backup schedule
      responses:
        default: *error
        "200":
          description: Success.
          content:
            application/json:
              schema:
                type: object
                properties: {schedule: {oneOf: [*schedule, {type: "null"}]}}
  /v1/backup/continuous/enable:
    post:
      summary: Starts the continuous backup, and then a base backup
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [location]
              properties:
                location: *location
      responses:
        default: *error
        "200":
          description: Success.
          content: {application/json: {schema: *continuous_backup}}
  /v1/backup/continuous/status:
    post:
      summary: Returns the state of the continuous backup
      responses:
        default: *error
        "200":
          description: Success.
          content: {application/json: {schema: *continuous_backup}}
  /v1/backup/continuous/disable:
    post:
      summary: Stops the continuous backup, and keeps its objects
      responses:
        default: *error
        "200":
          description: Success.
          content: {application/json: {schema: *continuous_backup}}
  /v1/restore:
    post:
      summary: Starts the restore of a backup, by default the newest
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [location]
              properties:
                location: *location
                backup: *id
                time: {type: string, description: "`latest`, or as in 2026-01-31T14:05:00Z; needs a continuous backup."}
                keyspace: *text
                table: {type: array, items: *text}
                partition: {type: array, items: *text, description: JSON objects of the partition key columns.}
                first_token: {type: string, description: A signed integer of 64 bits; inclusive.}
                last_token: {type: string, description: A signed integer of 64 bits; inclusive.}
                target_keyspace: *text
                target_table: *text
                roles: {type: boolean}
      responses:
        default: *error
        "200":
          description: Success.
          content: {application/json: {schema: *job}}
  /v1/standby:
    post:
      summary: Starts the restore that makes an empty cluster a standby
      requestBody:
        required: true
        content:
          application/json:
            schema:
              type: object
              required: [location]
              properties:
                location: *location
                backup: *id
      responses:
        default: *error
        "200":
          description: Success.
          content: {application/json: {schema: *job}}
  /v1/promote:
    post:
      summary: Starts the promotion of a standby; repeat it each second while the state is `promoting`. `following` is a refusal
      requestBody:
        content:
          application/json:
            schema:
              type: object
              properties:
                accept_data_loss: {type: boolean}
                force: {type: boolean}
      responses:
        default: *error
        "200":
          description: Success.
          content: {application/json: {schema: *standby}}
