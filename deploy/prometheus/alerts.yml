# docs/monitoring.md describes the metrics. After a change, run `promtool test rules alerts_test.yml`.
groups:
  - name: torpor
    rules:
      - alert: TorporNodeDown
        expr: up{job="torpor"} == 0
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Prometheus cannot scrape {{ $labels.instance }}."
          action: "See `systemctl status torpor-node` there. If the node serves, the scrape's token may have expired."

      - alert: TorporLeaseNotRenewed
        expr: torpor_lease_age_seconds > torpor_lease_seconds
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} cannot renew its lease, so its actors are silent."
          action: "Check its network to the registry. If every node says this, the registry has no majority, so start its members."

      - alert: TorporLeasesLapse
        expr: increase(torpor_lease_lapses_total[30m]) > 2
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} keeps losing its lease."
          action: "Look for a starved processor there, or a slow disk under the registry. Raise --lease if neither can be helped."

      - alert: TorporMemberDown
        expr: max by (role, name) (torpor_member_up) == 0
        for: 5m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.role }} {{ $labels.name }} does not serve."
          action: "GET /v1/members says why. Start it again or replace it, and restart nothing else meanwhile."

      - alert: TorporMembersDown
        expr: count by (role) (max by (role, name) (torpor_member_up) == 0) > 1
        for: 2m
        labels: {severity: page}
        annotations:
          summary: "Several members of the {{ $labels.role }} are down."
          action: "Bring one back now. With one more gone, actors may be unable to wake or to be saved."

      - alert: TorporMemberNearlyFull
        expr: min by (role, name) (torpor_member_free_bytes / torpor_member_size_bytes) < 0.15
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.role }} {{ $labels.name }} has less than 15% of its room left."
          action: "Add store servers or disk, or delete actors."

      - alert: TorporStoreDiskFull
        expr: max by (name) (torpor_member_full) == 1
        for: 2m
        labels: {severity: ticket}
        annotations:
          summary: "The disk of store {{ $labels.name }} is full."
          action: "Delete actors, or add store servers or disk. Saves fail once fewer than three servers have room."

      - alert: TorporStoreFull
        expr: sum(torpor_actors_save_refused{cause="full"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} actors cannot be saved because the store is full, so their requests are refused."
          action: "`torpor status` names the full disks. Delete actors, or add store servers or disk. Restart no node meanwhile."

      - alert: TorporTooFewStoreServers
        expr: sum(torpor_actors_save_refused{cause="too_few_servers"}) > 0
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $value }} actors cannot be saved because too few store servers answer, so their requests are refused."
          action: "`torpor status` names the servers. Bring them back, or add others. Restart no node meanwhile."

      - alert: TorporWorkUnsaved
        expr: torpor_unsaved_age_seconds > 2 * torpor_checkpoint_every_seconds + 60
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has answered requests that a crash would lose, and that are long due to be saved."
          action: "Check the store, and the node's log for failed saves, before any restart. A request that is slow to begin its response also puts a save off."

      - alert: TorporCatalogLags
        expr: torpor_catalog_age_seconds > 10
        for: 1m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} sees the store's catalog stand still, so pauses and durable requests are not answered."
          action: "Run torpor ready. The log of the node whose torpor_catalog_writer is 1 says why the store refuses."

      - alert: TorporCatalogBroken
        expr: torpor_catalog_broken > 0
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "{{ $labels.instance }} has found the store's catalog damaged, and cannot replace it. The registry has no copy."
          action: "Make room in the store, or bring its servers back. Its log has the cause."

      - alert: TorporSavesFail
        expr: increase(torpor_save_failures_total[5m]) > 5
        for: 5m
        labels: {severity: page}
        annotations:
          summary: "Saves fail on {{ $labels.instance }}."
          action: "Its log gives the error, and so does `torpor status` if the store is to blame."

      - alert: TorporRollbacks
        expr: sum(increase(torpor_rollbacks_total[15m])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Actors have lost work that was not yet saved."
          action: "The nodes' logs name the actors. If a guest crashed, `torpor actor logs` has its last words."

      - alert: TorporOutputFenced
        expr: sum by (instance) (increase(torpor_fenced_total[15m])) > 100
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} has been running many actors that were no longer its own."
          action: "Nothing got out. Unless running actors are being deleted, find out why it stalled or was cut off."

      - alert: TorporRequestsRefused
        expr: sum(rate(torpor_requests_total{code=~"not_delivered|overloaded|unconfirmed"}[5m])) / sum(rate(torpor_requests_total[5m])) > 0.02
        for: 10m
        labels: {severity: page}
        annotations:
          summary: "More than 2% of requests are refused."
          action: "If the dashboard shows actors waiting for workers, add nodes. Otherwise check the registry and the store."

      - alert: TorporWakesSlow
        expr: histogram_quantile(0.99, sum by (le) (rate(torpor_wake_seconds_bucket{from!="template"}[10m]))) > 0.512
        for: 15m
        labels: {severity: ticket}
        annotations:
          summary: "The slowest hundredth of wakes take more than half a second."
          action: "A trace shows whether the lease or the store is slow. If torpor_store_link_waiting is high, the network is."

      - alert: TorporWorkersShort
        expr: torpor_actors_waiting > torpor_workers
        for: 10m
        labels: {severity: ticket}
        annotations:
          summary: "More actors wait for a worker on {{ $labels.instance }} than it has."
          action: "Add nodes, or raise --workers or --node-memory."

      - alert: TorporDrainStuck
        expr: torpor_drain_actors_left > 0
        for: 30m
        labels: {severity: ticket}
        annotations:
          summary: "The drain of {{ $labels.instance }} does not end."
          action: "The dashboard shows which actors still run there. Wait for their requests, or undrain it."

      - alert: TorporPackLost
        expr: increase(torpor_repair_hopeless_total[1h]) > 0
        labels: {severity: page}
        annotations:
          summary: "A pack has no good copy."
          action: "Run `torpor store check` to learn whose it is, and keep any failed disks."

      - alert: TorporCopiesDamaged
        expr: sum(increase(torpor_repair_damaged_total[1h])) > 0
        labels: {severity: ticket}
        annotations:
          summary: "Repair has met damaged copies."
          action: "It mends them. The nodes' logs name the server, so check its disk."

      - alert: TorporRepairStuck
        expr: torpor_repair_unsettled_packs > 0
        for: 2h
        labels: {severity: ticket}
        annotations:
          summary: "{{ $labels.instance }} cannot give some packs their three copies."
          action: "Bring back or retire the store servers that are down, and check that the rest have room."

      - alert: TorporGarbagePilesUp
        expr: min_over_time(torpor_garbage_notes[1h]) > 1000
        labels: {severity: ticket}
        annotations:
          summary: "The collector of {{ $labels.instance }} is not catching up."
          action: "Check its log, and that every store server is up or retired."
