# Generated from admin.Service by: go test ./internal/daemon/rpc -run Description -update
openapi: 3.1.0
info:
  title: twindisk control API
  version: "1"
  description: >-
    See docs/guide/api.md. x-role is the least role that may call a method. A field that a request omits has its zero
    value, and an unknown one is refused. Results may gain fields. A request has at most 64 KiB, and must arrive within 5 s.
servers:
  - url: https://{node}.{pair}.pair.twindisk.internal:7423
    variables: {node: {default: a, enum: [a, b]}, pair: {default: pair0}}
security: [certificate: []]
components:
  responses:
    Error:
      content:
        application/json:
          schema:
            properties:
              code: {$ref: '#/components/schemas/ErrorCode'}
              done: {type: boolean}
              error: {type: string}
            required: [code, done, error]
            type: object
      description: An error.
      x-statuses:
        already-exists: 409
        failed: 500
        forbidden: 403
        in-use: 409
        invalid-request: 400
        no-space: 409
        not-found: 404
        not-primary: 409
        unavailable: 503
        unknown-method: 404
  schemas:
    Bitmap:
      description: Bitmap describes the extents of a volume that have changed since the snapshot called `name`. It outlives that snapshot.
      properties:
        changed_bytes: {format: int64, type: integer}
        creation_time: {format: date-time, type: string}
        name: {type: string}
        volume: {type: string}
      required: [volume, name, creation_time, changed_bytes]
      type: object
    Certificate:
      description: Certificate is a certificate without which a node cannot reconnect to its peer or to the witness.
      properties:
        error: {type: string}
        expires_at: {description: '`expires_at` is zero if the certificate is unreadable, and `error` then says why.', format: date-time, type: string}
        name: {description: '`name` says whose it is, such as "node a" or "witness 192.0.2.3:7421".', type: string}
      required: [name]
      type: object
    ComparisonState:
      description: ComparisonState is the stage of a diverged node's comparison with the primary. `compared` means that the reports with the cause forced-promotion cover all that a rejoin would discard.
      enum: [awaiting-primary, comparing, compared]
      type: string
    Counters:
      description: Counters count events since this process started.
      properties:
        digest_failures: {format: int64, type: integer}
        disk_errors: {format: int64, type: integer}
        divergence_reports: {description: '`divergence_reports` counts the reports that were more than a repeat, also where they have merged with stored ones.', format: int64, type: integer}
        reconnects: {format: int64, type: integer}
      required: [digest_failures, disk_errors, reconnects, divergence_reports]
      type: object
    ErrorCode:
      description: ErrorCode classifies the error of a method. Programs depend on the values, so they never change. `invalid-request` means that the request is malformed, too large or too slow, or has an invalid value. `forbidden` means that the caller's role may not use the method or one of the values. `unknown-method` means that this version of the node lacks the method. `not-found` means that no volume or VM has the name. `already-exists` means that a volume, snapshot or VM has the name. `in-use` means that a client is attached to the volume, or that the VM has a process. `no-space` means that a node's disk cannot hold the volume. `not-primary` means that the request belongs on the other node. `unavailable` means that the same request may succeed later. A part of it may have taken effect. `failed` is the code of every other error.
      enum: [invalid-request, forbidden, unknown-method, not-found, already-exists, in-use, no-space, not-primary, unavailable, failed]
      type: string
    Limits:
      description: Limits bounds the requests of all clients of one volume. The zero value bounds nothing.
      properties:
        bandwidth: {format: int64, type: integer}
        burst_seconds: {description: '`burst_seconds` is the time for which a volume can save up unused capacity. It is 0 only without a limit.', type: number}
        iops: {description: '`iops` is in requests per second, and `bandwidth` in bytes per second. 0 means unlimited.', format: int64, type: integer}
      required: [iops, bandwidth, burst_seconds]
      type: object
    Load:
      description: Load describes the requests of a node's own clients in the last few seconds.
      properties:
        bytes_per_second: {format: int64, type: integer}
        requests_per_second: {format: int64, type: integer}
        write_p99_microseconds: {description: '`write_p99_microseconds` is 0 without writes.', format: int64, type: integer}
      required: [requests_per_second, bytes_per_second, write_p99_microseconds]
      type: object
    Provisioning:
      description: Provisioning says how a volume's image is allocated. `thick` images are filled with zeros before use. `sparse` images are allocated as guests write. `adopted` images keep the content that they had on the primary.
      enum: [thick, sparse, adopted]
      type: string
    QuarantineUsage:
      properties:
        limit_bytes: {format: int64, type: integer}
        refusal: {type: string}
        refused_bytes: {format: int64, type: integer}
        used_bytes: {format: int64, type: integer}
      required: [used_bytes, limit_bytes, refused_bytes]
      type: object
    RejoinStatus:
      description: RejoinStatus is the progress of the comparison of a diverged node's images with the primary's.
      properties:
        differing_bytes: {format: int64, type: integer}
        done_bytes: {format: int64, type: integer}
        state: {$ref: '#/components/schemas/ComparisonState'}
        total_bytes: {format: int64, type: integer}
      required: [state, done_bytes, total_bytes, differing_bytes]
      type: object
    Report:
      properties:
        block_count: {format: int64, type: integer}
        cause: {type: string}
        coarse: {type: boolean}
        damaged_node: {oneOf: [{enum: [a, b], type: string}, {type: "null"}]}
        first_block: {format: int64, type: integer}
        length: {format: int64, type: integer}
        offset: {format: int64, type: integer}
        repaired: {type: boolean}
        time: {format: date-time, type: string}
        volume: {type: string}
      required: [volume, offset, length, first_block, block_count, time, cause, damaged_node, repaired]
      type: object
    RequestCounters:
      description: RequestCounters counts completed requests.
      properties:
        buckets: {items: {format: int64, type: integer}, maxItems: 22, type: array}
        bytes: {format: int64, type: integer}
        error_count: {format: int64, type: integer}
        latency_sum: {description: '`latency_sum` is in nanoseconds, and may wrap around.', format: int64, type: integer}
      required: [bytes, error_count, latency_sum, buckets]
      type: object
    ResyncStatus:
      description: ResyncStatus describes the running resync, or else the last one.
      properties:
        copied_bytes: {format: int64, type: integer}
        done_bytes: {format: int64, type: integer}
        eta_seconds: {type: number}
        min_rate: {description: '`min_rate` is the latest argument of `set-resync-min-rate`.', format: int64, type: integer}
        rate: {description: '`rate` is the recent progress in bytes per second, without holes. It and `eta_seconds` are 0 until there is some.', type: number}
        running: {type: boolean}
        total_bytes: {format: int64, type: integer}
      required: [running, total_bytes, done_bytes, copied_bytes, rate, eta_seconds, min_rate]
      type: object
    Role:
      description: Role is a node's role in its pair.
      enum: [primary, secondary]
      type: string
    ScanResult:
      description: ScanResult is the outcome of a verify run or a repair.
      properties:
        covered_bytes: {description: '`covered_bytes` includes holes, but no unverifiable range; `read_bytes` is what each node read from its disk.', format: int64, type: integer}
        divergences: {items: {$ref: '#/components/schemas/Report'}, type: [array, "null"]}
        read_bytes: {format: int64, type: integer}
        seconds: {type: number}
      required: [divergences, covered_bytes, read_bytes, seconds]
      type: object
    SlowCopy:
      description: SlowCopy names a copy for which writes have just waited much longer than for the other one.
      properties:
        is_link: {description: '`is_link` means that the delay arose on the link to `node`, and not on its disk.', type: boolean}
        node: {enum: [a, b], type: string}
      required: [node]
      type: object
    Snapshot:
      description: Snapshot describes the snapshot of one volume.
      properties:
        bitmaps: {description: '`bitmaps` has the volume''s earlier bitmaps, as they were at `creation_time`.', items: {$ref: '#/components/schemas/Bitmap'}, type: [array, "null"]}
        creation_time: {format: date-time, type: string}
        failure: {description: '`failure` is the reason for `failed`.', type: string}
        id: {description: '`id` differs between snapshots that have had the same `name`.', type: string}
        name: {type: string}
        size: {description: '`size` is the size that the volume had at `creation_time`.', format: int64, type: integer}
        space_bytes: {format: int64, type: integer}
        state: {$ref: '#/components/schemas/SnapshotState'}
        used_bytes: {format: int64, type: integer}
        volume: {type: string}
      required: [volume, name, id, state, creation_time, size, used_bytes, space_bytes]
      type: object
    SnapshotState:
      description: SnapshotState says whether a snapshot can be read.
      enum: [ready, failed]
      type: string
    Space:
      description: Space describes the file system of a node's data directory. All fields are 0 until it has been measured.
      properties:
        allocated_bytes: {description: '`allocated_bytes` is what the images in that directory occupy, and `unallocated_bytes` what they can still grow by.', format: int64, type: integer}
        free_bytes: {format: int64, type: integer}
        lacks_inodes: {description: '`lacks_inodes` means that too few inodes are free for new volumes, reports and the quarantine.', type: boolean}
        total_bytes: {format: int64, type: integer}
        unallocated_bytes: {format: int64, type: integer}
      required: [total_bytes, free_bytes, allocated_bytes, unallocated_bytes]
      type: object
    State:
      description: State is the health of a pair, as one node sees it.
      enum: [in-sync, degraded, resyncing, no-quorum]
      type: string
    Status:
      description: Status is a node's view of itself and its pair.
      properties:
        can_fail_over: {description: '`can_fail_over` reports `would_take_over`, and that the secondary has no unchecked image, no block awaits a comparison, and each unrepaired report names the primary as the damaged node.', type: boolean}
        certificates: {items: {$ref: '#/components/schemas/Certificate'}, type: [array, "null"]}
        control_address: {description: '`control_address` and `run_directory` are the node''s settings.', type: string}
        counters: {$ref: '#/components/schemas/Counters'}
        deferred_volume_count: {description: '`deferred_volume_count` counts the volumes with marked regions or unreadable blocks that await a comparison in the background.', format: int64, type: integer}
        dirty_bytes: {description: '`dirty_bytes` is the amount of data that awaits resync.', format: int64, type: integer}
        divergence_count: {description: '`divergence_count` counts the stored reports, and `unrepaired_divergence_count` those that are not settled.', format: int64, type: integer}
        has_per_vm_hooks: {description: '`has_per_vm_hooks` means that the hooks of both nodes have PerVMFeature.', type: boolean}
        has_vm_problem: {description: '`has_vm_problem` means that one of `problems` keeps a VM from running, now or after a failover.', type: boolean}
        is_starting_vms: {description: '`is_starting_vms` means that this node has on_promote, and does not know that the primary has finished it, or that a VM''s first start by per-VM hooks is under way.', type: boolean}
        listen_address: {description: '`listen_address` and `peer_address` are the node''s settings.', type: string}
        load: {$ref: '#/components/schemas/Load'}
        node: {enum: [a, b], type: string}
        pair: {type: string}
        payload_bytes: {description: '`payload_bytes` is the amount of data in the log that this node''s images may still lack.', format: int64, type: integer}
        peer_address: {type: string}
        peer_connected: {type: boolean}
        pool_size_bytes: {format: int64, type: integer}
        pool_used_bytes: {format: int64, type: integer}
        problems: {description: '`problems` names each reason why it would not, with the way out.', items: {type: string}, type: [array, "null"]}
        rejoin: {description: '`rejoin` is nil unless `replica` is diverged.', oneOf: [{$ref: '#/components/schemas/RejoinStatus'}, {type: "null"}]}
        replica: {description: '`replica` is the state of this node''s copy of the volumes.', type: string}
        resync: {$ref: '#/components/schemas/ResyncStatus'}
        role: {$ref: '#/components/schemas/Role'}
        run_directory: {type: string}
        serving: {description: '`serving` reports that this node accepts guest requests now.', type: boolean}
        slow_copy: {description: '`slow_copy` is nil on the secondary.', oneOf: [{$ref: '#/components/schemas/SlowCopy'}, {type: "null"}]}
        snapshots: {items: {$ref: '#/components/schemas/Snapshot'}, type: [array, "null"]}
        space: {$ref: '#/components/schemas/Space'}
        started_at: {description: '`started_at` is the daemon''s start on the node''s clock. `uptime_seconds` does not depend on that clock.', format: date-time, type: string}
        state: {$ref: '#/components/schemas/State'}
        term: {format: int64, type: integer}
        unacknowledged_divergence_count: {description: '`unacknowledged_divergence_count` counts the repaired and the accepted ranges that no operator has acknowledged.', format: int64, type: integer}
        unchecked: {description: '`unchecked` has an element for each of this node and a connected peer that has unchecked images.', items: {$ref: '#/components/schemas/UncheckedImages'}, type: [array, "null"]}
        unrepaired_divergence_count: {format: int64, type: integer}
        uptime_seconds: {type: number}
        verify: {$ref: '#/components/schemas/VerifyStatus'}
        version: {description: '`version` is that of the running daemon.', type: string}
        vms: {description: '`vms` has the `vms` that on_check lists on either node.', items: {$ref: '#/components/schemas/VMStatus'}, type: [array, "null"]}
        volumes: {items: {$ref: '#/components/schemas/Volume'}, type: [array, "null"]}
        warnings: {description: '`warnings` names what needs attention, but does not prevent a failover.', items: {type: string}, type: [array, "null"]}
        witness_reachable: {type: boolean}
        would_take_over: {description: '`would_take_over` reports that the secondary would take over if the primary died now, although reads of some blocks might then fail.', type: boolean}
      required: [pair, node, role, state, term, replica, listen_address, peer_address, control_address, run_directory, version, started_at, uptime_seconds, serving, peer_connected, witness_reachable, can_fail_over, would_take_over, problems, has_vm_problem, is_starting_vms, has_per_vm_hooks, vms, warnings, certificates, dirty_bytes, resync, verify, payload_bytes, unchecked, deferred_volume_count, divergence_count, unrepaired_divergence_count, unacknowledged_divergence_count, space, load, counters, pool_used_bytes, pool_size_bytes, volumes, snapshots]
      type: object
    SwitchoverMode:
      description: SwitchoverMode says what a switchover does with the primary's VMs. `""` is `role-only` if the hooks permit that, and else `restart-vms`. `role-only` runs no hook. The former primary forwards its clients' requests. `restart-vms` stops the VMs, fences the remaining clients, and has the new primary start the VMs.
      enum: ["", role-only, restart-vms]
      type: string
    UncheckedImages:
      description: UncheckedImages describes the images of one node that may lack writes, because they have yet to be read in full.
      properties:
        done_bytes: {format: int64, type: integer}
        node: {enum: [a, b], type: string}
        total_bytes: {description: '`total_bytes` is the size of those volumes, and `done_bytes` the part that was read. Both include holes.', format: int64, type: integer}
        volume_count: {format: int64, type: integer}
      required: [node, volume_count, total_bytes, done_bytes]
      type: object
    VMAction:
      description: VMAction is the operation of a VMCommand. `stop` shuts the VM down, and keeps it off until `start-vm`. `migrate` moves the VM's process to the other node. `check-all` needs no name, and returns once the status shows all VMs as they are now.
      enum: [stop, migrate, check-all]
      type: string
    VMState:
      description: VMState is the state of a VM on one node, or in the pair. `starting` is being started or restored. `waiting` has had a process for several seconds, and has yet to use a disk. `migrating` is a migration's destination, or its source during the final pause. `stopped` stays off until `vms start`, also after a failover. `saved`, `crashed` and `off` stay off while the server on which they have ended is up. `down` has no process, and no reason to stay off. `unknown` replaces `down` on a node that has no connection to a primary, where the VM may run.
      enum: [running, paused, starting, waiting, migrating, stopped, saved, crashed, "off", down, unknown]
      type: string
    VMStatus:
      description: VMStatus is a virtual machine of the pair.
      properties:
        is_defined: {type: boolean}
        name: {type: string}
        node: {description: '`node` has the VM''s process, or has had its last one. It is nil for `stopped`, `down` and `unknown`.', oneOf: [{enum: [a, b], type: string}, {type: "null"}]}
        state: {$ref: '#/components/schemas/VMState'}
      required: [name, state, node, is_defined]
      type: object
    VerifyStatus:
      description: VerifyStatus describes continuous verify.
      properties:
        cycle_done_bytes: {format: int64, type: integer}
        cycle_total_bytes: {description: '`cycle_total_bytes` and `cycle_done_bytes` give the position in the current cycle.', format: int64, type: integer}
        oldest_uncompared: {description: '`oldest_uncompared` is a time since which every block has been compared, or reported as unverifiable.', format: date-time, type: string}
        period_seconds: {type: number}
        quarantine: {$ref: '#/components/schemas/QuarantineUsage'}
        read_bytes: {description: '`read_bytes` counts what verify has read from each disk since this process started.', format: int64, type: integer}
        unverifiable: {items: {$ref: '#/components/schemas/Report'}, type: [array, "null"]}
        unverifiable_bytes: {description: '`unverifiable_bytes` is the size of the ranges that cannot be compared, and `unverifiable` lists the first few.', format: int64, type: integer}
      required: [oldest_uncompared, period_seconds, cycle_total_bytes, cycle_done_bytes, read_bytes, unverifiable_bytes, quarantine]
      type: object
    Volume:
      description: Volume describes an existing volume.
      properties:
        allocated_bytes: {description: '`allocated_bytes` is the space of this node''s image, or 0 for a block device.', format: int64, type: integer}
        allows_any_header: {description: '`allows_any_header` lets an adopted image have the header of another format than raw. It is never stored.', type: boolean}
        attached: {description: '`attached` reports that a vhost-user or NBD client uses the volume.', type: boolean}
        id: {description: '`id` differs between volumes that have had the same name.', type: string}
        if_not_exists: {description: '`if_not_exists` makes the creation succeed if a volume with this spec exists. It is never stored.', type: boolean}
        is_importing: {description: '`is_importing` means that only the importer may use the volume, until `finish-import`. Such a creation replaces an unfinished import of `name`.', type: boolean}
        limits: {$ref: '#/components/schemas/Limits'}
        name: {type: string}
        name_reused: {description: '`name_reused` means that a deleted volume had this name, so a VM must use `qualified_name`.', type: boolean}
        paths: {description: '`paths` holds an existing file or block device for each node. An empty path stands for volumes/NAME.img in that node''s data directory.', items: {type: string}, maxItems: 2, type: array}
        provisioning: {$ref: '#/components/schemas/Provisioning'}
        qualified_name: {description: '`qualified_name` selects this volume, and no later one of its name, as a socket''s or an NBD export''s name.', type: string}
        ready_size: {description: '`ready_size` is the size that guests see. It is below `size` while the rest is initialized.', format: int64, type: integer}
        serial: {description: '`serial` is the serial number that guests see over vhost-user. Without it, that follows from `name`.', type: string}
        size: {description: '`size` is in bytes, a multiple of 4 KiB. An adopted volume has its image''s size.', format: int64, type: integer}
        vhost_socket: {type: string}
      required: [name, size, provisioning, paths, id, qualified_name, name_reused, ready_size, allocated_bytes, attached, vhost_socket, limits]
      type: object
    VolumeStatistics:
      description: VolumeStatistics describes the guests' requests to one volume that this node serves.
      properties:
        in_flight_count: {description: '`in_flight_count` is the number of requests that the front ends have passed on and not yet answered.', format: int64, type: integer}
        limits: {$ref: '#/components/schemas/Limits'}
        name: {type: string}
        operations: {items: {$ref: '#/components/schemas/RequestCounters'}, maxItems: 5, type: array}
        sampled_at: {format: nanoseconds, type: integer}
        started_at: {description: '`started_at` is when counting began, and `sampled_at` when the counters were read. Their origin is arbitrary.', format: nanoseconds, type: integer}
        throttled_time: {description: '`throttled_time` is the total time during which a request waited because of `limits`.', format: nanoseconds, type: integer}
      required: [name, limits, started_at, sampled_at, operations, in_flight_count, throttled_time]
      type: object
  securitySchemes:
    certificate:
      type: mutualTLS
paths:
  /v1/acknowledge:
    post:
      description: '`acknowledge` ends the warnings about repaired or accepted ranges and rebuilt disks, on both nodes.'
      operationId: Acknowledge
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties: {}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/allow-restore:
    post:
      description: '`allow-restore` lets the next client of the volume with name be a VM whose saved state has no save IDs.'
      operationId: AllowRestore
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                name: {type: string}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/attach-volume:
    post:
      description: '`attach-volume` returns the name of a writable NBD export with a new token, which replaces the volume''s tools.'
      operationId: AttachVolume
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                name: {type: string}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {type: string}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/become-primary:
    post:
      description: '`become-primary` is a `switchover` that is safe to repeat: it does nothing on the primary.'
      operationId: BecomePrimary
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                mode: {$ref: '#/components/schemas/SwitchoverMode'}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/confirm-pair:
    post:
      description: '`confirm-pair` lets a primary continue that waits because it may be a copy or a backup.'
      operationId: ConfirmPair
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties: {}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/create-snapshots:
    post:
      description: '`create-snapshots` fixes the volumes of spec at one instant.'
      operationId: CreateSnapshots
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                max_delay: {format: nanoseconds, type: integer}
                name: {type: string}
                space_bytes: {description: '`space_bytes` bounds the scratch space of each volume''s snapshot, and `max_delay` the time for which it may delay a guest''s request. They apply to a creation, and 0 selects the default.', format: int64, type: integer}
                track: {description: '`track` makes a creation also start a Bitmap called `name` on each volume.', type: boolean}
                volumes: {items: {type: string}, type: [array, "null"]}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {items: {$ref: '#/components/schemas/Snapshot'}, type: [array, "null"]}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/create-volume:
    post:
      description: '`create-volume` returns once the volume is ready. An existing name is an error, unless its creation is unfinished or spec has `if_not_exists`.'
      operationId: CreateVolume
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                allows_any_header: {description: '`allows_any_header` lets an adopted image have the header of another format than raw. It is never stored.', type: boolean}
                if_not_exists: {description: '`if_not_exists` makes the creation succeed if a volume with this spec exists. It is never stored.', type: boolean}
                is_importing: {description: '`is_importing` means that only the importer may use the volume, until `finish-import`. Such a creation replaces an unfinished import of `name`.', type: boolean}
                name: {type: string}
                paths: {description: '`paths` holds an existing file or block device for each node. An empty path stands for volumes/NAME.img in that node''s data directory.', items: {type: string}, maxItems: 2, type: array}
                provisioning: {$ref: '#/components/schemas/Provisioning'}
                serial: {description: '`serial` is the serial number that guests see over vhost-user. Without it, that follows from `name`.', type: string}
                size: {description: '`size` is in bytes, a multiple of 4 KiB. An adopted volume has its image''s size.', format: int64, type: integer}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: provisioning
  /v1/define-vm:
    post:
      description: '`define-vm` stores a VM for both nodes, which stays off until `start-vm`. Another definition of its name is an error.'
      operationId: DefineVM
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                name: {description: '`name` replaces {{name}} in the template.', type: string}
                template: {description: '`template` is the name of a file in templates/ of each node''s vm_directory, such as small.xml.', type: string}
                values: {description: '`values` has texts of the form KEY=VALUE, each of which replaces {{KEY}}.', items: {type: string}, type: [array, "null"]}
                volumes: {description: '`volumes` replace {{volume0}}, {{volume1}} and so on, by their qualified names.', items: {type: string}, type: [array, "null"]}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: provisioning
  /v1/delete-bitmaps:
    post:
      description: '`delete-bitmaps` returns the bitmaps that existed.'
      operationId: DeleteBitmaps
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                max_delay: {format: nanoseconds, type: integer}
                name: {type: string}
                space_bytes: {description: '`space_bytes` bounds the scratch space of each volume''s snapshot, and `max_delay` the time for which it may delay a guest''s request. They apply to a creation, and 0 selects the default.', format: int64, type: integer}
                track: {description: '`track` makes a creation also start a Bitmap called `name` on each volume.', type: boolean}
                volumes: {items: {type: string}, type: [array, "null"]}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {items: {$ref: '#/components/schemas/Bitmap'}, type: [array, "null"]}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/delete-snapshots:
    post:
      description: '`delete-snapshots` disconnects the snapshots'' clients, and returns the snapshots that existed.'
      operationId: DeleteSnapshots
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                max_delay: {format: nanoseconds, type: integer}
                name: {type: string}
                space_bytes: {description: '`space_bytes` bounds the scratch space of each volume''s snapshot, and `max_delay` the time for which it may delay a guest''s request. They apply to a creation, and 0 selects the default.', format: int64, type: integer}
                track: {description: '`track` makes a creation also start a Bitmap called `name` on each volume.', type: boolean}
                volumes: {items: {type: string}, type: [array, "null"]}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {items: {$ref: '#/components/schemas/Snapshot'}, type: [array, "null"]}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/delete-volume:
    post:
      description: '`delete-volume` refuses an attached volume. Deleting a missing volume succeeds.'
      operationId: DeleteVolume
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                name: {type: string}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: provisioning
  /v1/discard-local-writes:
    post:
      description: '`discard-local-writes` lets a node rejoin, as a resync target, after its peer''s forced promotion.'
      operationId: DiscardLocalWrites
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties: {}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/expect-vm-stop:
    post:
      description: '`expect-vm-stop` precedes and follows `vms stop`. It ends any on_promote, and the attached VMs then stay off.'
      operationId: ExpectVMStop
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties: {}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/finish-import:
    post:
      description: '`finish-import` lets clients use the volume with id, which has IsImporting.'
      operationId: FinishImport
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                id: {type: string}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/force-promote:
    post:
      description: '`force-promote` makes this node the sole primary, even if it lacks acknowledged writes.'
      operationId: ForcePromote
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties: {}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/get-statistics:
    post:
      description: '`get-statistics` returns the counters of the volumes that this node serves, sorted by name.'
      operationId: GetStatistics
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties: {}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {items: {$ref: '#/components/schemas/VolumeStatistics'}, type: [array, "null"]}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: read-only
  /v1/get-status:
    post:
      operationId: GetStatus
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties: {}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {$ref: '#/components/schemas/Status'}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: read-only
  /v1/list-bitmaps:
    post:
      description: '`list-bitmaps` returns the bitmaps of all volumes.'
      operationId: ListBitmaps
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties: {}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {items: {$ref: '#/components/schemas/Bitmap'}, type: [array, "null"]}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/list-divergences:
    post:
      description: '`list-divergences` returns the stored reports.'
      operationId: ListDivergences
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties: {}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {items: {$ref: '#/components/schemas/Report'}, type: [array, "null"]}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: read-only
  /v1/repair:
    post:
      operationId: Repair
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                accepts_loss: {description: '`accepts_loss` includes the blocks without a good copy, which then read as `source`''s old or damaged content.', type: boolean}
                dry_run: {type: boolean}
                length: {format: int64, type: integer}
                offset: {format: int64, type: integer}
                overwrites_unreadable: {description: '`overwrites_unreadable` lets `accepts_loss` replace a copy that cannot be read, although it may be the only good one.', type: boolean}
                source: {enum: [a, b], type: string}
                volume: {type: string}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {$ref: '#/components/schemas/ScanResult'}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/resize-volume:
    post:
      description: '`resize-volume` grows a volume to size bytes.'
      operationId: ResizeVolume
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                name: {type: string}
                size: {format: int64, type: integer}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: provisioning
  /v1/restart:
    post:
      description: '`restart` replaces the daemon by the installed program, if that passes `node --check`. It returns before the daemon stops. It does nothing unless started_at is that of the status, so it is safe to repeat.'
      operationId: Restart
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                started_at: {format: date-time, type: string}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/run-verify:
    post:
      description: '`run-verify` compares the copies within scope at full speed, and repairs them.'
      operationId: RunVerify
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                length: {format: int64, type: integer}
                offset: {format: int64, type: integer}
                volume: {type: string}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {$ref: '#/components/schemas/ScanResult'}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/run-vm-command:
    post:
      description: '`run-vm-command` returns the end of the hook''s output. Either node accepts it.'
      operationId: RunVMCommand
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                action: {$ref: '#/components/schemas/VMAction'}
                destination: {description: '`destination` makes a migration safe to repeat: a VM that runs there stays.', oneOf: [{enum: [a, b], type: string}, {type: "null"}]}
                name: {type: string}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {type: string}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: provisioning
  /v1/set-resync-min-rate:
    post:
      description: '`set-resync-min-rate` gives resyncs and image checks at least rate bytes per second, or with 0 a share of the disks.'
      operationId: SetResyncMinRate
      requestBody:
        content:
          application/json:
            schema:
              format: int64
              type: integer
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/set-volume-limits:
    post:
      description: '`set-volume-limits` changes a volume''s limits on both nodes.'
      operationId: SetVolumeLimits
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                bandwidth: {oneOf: [{format: int64, type: integer}, {type: "null"}]}
                burst_seconds: {oneOf: [{type: number}, {type: "null"}]}
                iops: {oneOf: [{format: int64, type: integer}, {type: "null"}]}
                name: {type: string}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: provisioning
  /v1/start-rollback:
    post:
      description: '`start-rollback` sets IsImporting of the volume with id, unless a client uses it.'
      operationId: StartRollback
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                id: {type: string}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/start-vm:
    post:
      description: '`start-vm` runs on_promote for one VM on the primary, and returns the end of the hook''s output.'
      operationId: StartVM
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                name: {type: string}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {type: string}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: provisioning
  /v1/switchover:
    post:
      description: '`switchover` exchanges the roles of an in-sync pair. Either node accepts it.'
      operationId: Switchover
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                mode: {$ref: '#/components/schemas/SwitchoverMode'}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: operator
  /v1/undefine-vm:
    post:
      description: '`undefine-vm` undoes `define-vm` for a VM without a process, and keeps its volumes. A missing VM is no error.'
      operationId: UndefineVM
      requestBody:
        content:
          application/json:
            schema:
              additionalProperties: false
              properties:
                name: {type: string}
              type: object
        required: true
      responses:
        "200": {content: {application/json: {schema: {properties: {done: {type: boolean}, result: {properties: {}, type: object}}, required: [done, result], type: object}}}, description: Success.}
        default: {$ref: '#/components/responses/Error'}
      x-role: provisioning
