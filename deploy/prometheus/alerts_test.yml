rule_files: [alerts.yml]
evaluation_interval: 1m
tests:
  - name: a cluster with only passing troubles raises nothing
    interval: 1m
    input_series:
      - {series: 'up{job="torpor",instance="a"}', values: 1+0x180}
      - {series: 'torpor_lease_seconds{job="torpor",instance="a"}', values: 5+0x180}
      - {series: 'torpor_lease_age_seconds{job="torpor",instance="a"}', values: 1+0x180}
      - {series: 'torpor_lease_lapses_total{job="torpor",instance="a"}', values: 1+0x180}
      - {series: 'torpor_member_up{job="torpor",instance="a",role="store",name="s1"}', values: 1+0x180}
      - {series: 'torpor_member_up{job="torpor",instance="a",role="store",name="s2"}', values: 1+0x170 0 0 1+0x8}
      - {series: 'torpor_member_size_bytes{job="torpor",instance="a",role="store",name="s1"}', values: 100+0x180}
      - {series: 'torpor_member_free_bytes{job="torpor",instance="a",role="store",name="s1"}', values: 20+0x180}
      - {series: 'torpor_checkpoint_every_seconds{job="torpor",instance="a"}', values: 10+0x180}
      - {series: 'torpor_unsaved_age_seconds{job="torpor",instance="a"}', values: 15+0x180}
      - {series: 'torpor_actors_save_overdue{job="torpor",instance="a"}', values: 1+0x180}
      - {series: 'torpor_member_full{job="torpor",instance="a",role="store",name="s1"}', values: 0+0x179 1}
      - {series: 'torpor_actors_save_refused{job="torpor",instance="a",cause="full"}', values: 0+0x179 3}
      - {series: 'torpor_actors_save_refused{job="torpor",instance="a",cause="too_few_servers"}', values: 0+0x179 3}
      - {series: 'torpor_save_failures_total{job="torpor",instance="a"}', values: 3+0x180}
      - {series: 'torpor_catalog_age_seconds{job="torpor",instance="a"}', values: 2+0x180}
      - {series: 'torpor_catalog_broken{job="torpor",instance="a"}', values: 0+0x178 1 1}
      - {series: 'torpor_rollbacks_total{job="torpor",instance="a"}', values: 2+0x180}
      - {series: 'torpor_fenced_total{job="torpor",instance="a",kind="answer"}', values: 0+1x180}
      - {series: 'torpor_requests_total{job="torpor",instance="a",code="ok"}', values: 0+1000x180}
      - {series: 'torpor_requests_total{job="torpor",instance="a",code="not_delivered"}', values: 0+1x180}
      - {series: 'torpor_wake_seconds_bucket{job="torpor",instance="a",from="remote",le="0.512"}', values: 0+1000x180}
      - {series: 'torpor_wake_seconds_bucket{job="torpor",instance="a",from="remote",le="1.024"}', values: 0+1001x180}
      - {series: 'torpor_wake_seconds_bucket{job="torpor",instance="a",from="remote",le="+Inf"}', values: 0+1001x180}
      - {series: 'torpor_workers{job="torpor",instance="a"}', values: 8+0x180}
      - {series: 'torpor_actors_waiting{job="torpor",instance="a"}', values: 2+0x180}
      - {series: 'torpor_drain_actors_left{job="torpor",instance="a"}', values: 0+0x170 5+0x10}
      - {series: 'torpor_repair_hopeless_total{job="torpor",instance="a"}', values: 0+0x180}
      - {series: 'torpor_repair_damaged_total{job="torpor",instance="a"}', values: 4+0x180}
      - {series: 'torpor_repair_unsettled_packs{job="torpor",instance="a"}', values: 0+0x150 9+0x30}
      - {series: 'torpor_garbage_notes{job="torpor",instance="a"}', values: 10+0x170 5000+0x10}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples: []

  - name: one in which all goes wrong raises everything
    interval: 1m
    input_series:
      - {series: 'up{job="torpor",instance="a"}', values: 0+0x180}
      - {series: 'torpor_lease_seconds{job="torpor",instance="a"}', values: 5+0x180}
      - {series: 'torpor_lease_age_seconds{job="torpor",instance="a"}', values: 0+60x180}
      - {series: 'torpor_lease_lapses_total{job="torpor",instance="a"}', values: 0+1x180}
      - {series: 'torpor_member_up{job="torpor",instance="a",role="store",name="s1"}', values: 0+0x180}
      - {series: 'torpor_member_up{job="torpor",instance="a",role="store",name="s2"}', values: 0+0x180}
      - {series: 'torpor_member_size_bytes{job="torpor",instance="a",role="store",name="s1"}', values: 100+0x180}
      - {series: 'torpor_member_free_bytes{job="torpor",instance="a",role="store",name="s1"}', values: 10+0x180}
      - {series: 'torpor_checkpoint_every_seconds{job="torpor",instance="a"}', values: 10+0x180}
      - {series: 'torpor_unsaved_age_seconds{job="torpor",instance="a"}', values: 0+60x180}
      - {series: 'torpor_member_full{job="torpor",instance="a",role="store",name="s1"}', values: 1+0x180}
      - {series: 'torpor_actors_save_refused{job="torpor",instance="a",cause="full"}', values: 3+0x180}
      - {series: 'torpor_actors_save_refused{job="torpor",instance="a",cause="too_few_servers"}', values: 3+0x180}
      - {series: 'torpor_save_failures_total{job="torpor",instance="a"}', values: 0+10x180}
      - {series: 'torpor_catalog_age_seconds{job="torpor",instance="a"}', values: 0+60x180}
      - {series: 'torpor_catalog_broken{job="torpor",instance="a"}', values: 1+0x180}
      - {series: 'torpor_rollbacks_total{job="torpor",instance="a"}', values: 0+1x180}
      - {series: 'torpor_fenced_total{job="torpor",instance="a",kind="answer"}', values: 0+20x180}
      - {series: 'torpor_requests_total{job="torpor",instance="a",code="ok"}', values: 0+1000x180}
      - {series: 'torpor_requests_total{job="torpor",instance="a",code="not_delivered"}', values: 0+100x180}
      - {series: 'torpor_wake_seconds_bucket{job="torpor",instance="a",from="remote",le="0.512"}', values: 0+900x180}
      - {series: 'torpor_wake_seconds_bucket{job="torpor",instance="a",from="remote",le="1.024"}', values: 0+1001x180}
      - {series: 'torpor_wake_seconds_bucket{job="torpor",instance="a",from="remote",le="+Inf"}', values: 0+1001x180}
      - {series: 'torpor_workers{job="torpor",instance="a"}', values: 8+0x180}
      - {series: 'torpor_actors_waiting{job="torpor",instance="a"}', values: 20+0x180}
      - {series: 'torpor_drain_actors_left{job="torpor",instance="a"}', values: 1+0x180}
      - {series: 'torpor_repair_hopeless_total{job="torpor",instance="a"}', values: 0+1x180}
      - {series: 'torpor_repair_damaged_total{job="torpor",instance="a"}', values: 0+1x180}
      - {series: 'torpor_repair_unsettled_packs{job="torpor",instance="a"}', values: 9+0x180}
      - {series: 'torpor_garbage_notes{job="torpor",instance="a"}', values: 0+100x180}
    promql_expr_test:
      - expr: count by (alertname) (ALERTS{alertstate="firing"})
        eval_time: 3h
        exp_samples:
          - {labels: '{alertname="TorporNodeDown"}', value: 1}
          - {labels: '{alertname="TorporLeaseNotRenewed"}', value: 1}
          - {labels: '{alertname="TorporLeasesLapse"}', value: 1}
          - {labels: '{alertname="TorporMemberDown"}', value: 2}
          - {labels: '{alertname="TorporMembersDown"}', value: 1}
          - {labels: '{alertname="TorporMemberNearlyFull"}', value: 1}
          - {labels: '{alertname="TorporStoreDiskFull"}', value: 1}
          - {labels: '{alertname="TorporStoreFull"}', value: 1}
          - {labels: '{alertname="TorporTooFewStoreServers"}', value: 1}
          - {labels: '{alertname="TorporWorkUnsaved"}', value: 1}
          - {labels: '{alertname="TorporCatalogLags"}', value: 1}
          - {labels: '{alertname="TorporCatalogBroken"}', value: 1}
          - {labels: '{alertname="TorporSavesFail"}', value: 1}
          - {labels: '{alertname="TorporRollbacks"}', value: 1}
          - {labels: '{alertname="TorporOutputFenced"}', value: 1}
          - {labels: '{alertname="TorporRequestsRefused"}', value: 1}
          - {labels: '{alertname="TorporWakesSlow"}', value: 1}
          - {labels: '{alertname="TorporWorkersShort"}', value: 1}
          - {labels: '{alertname="TorporDrainStuck"}', value: 1}
          - {labels: '{alertname="TorporPackLost"}', value: 1}
          - {labels: '{alertname="TorporCopiesDamaged"}', value: 1}
          - {labels: '{alertname="TorporRepairStuck"}', value: 1}
          - {labels: '{alertname="TorporGarbagePilesUp"}', value: 1}

  - name: a full store is named as the cause, and so is its disk
    interval: 1m
    input_series:
      - {series: 'torpor_member_full{job="torpor",instance="a",role="store",name="s1"}', values: 1+0x5}
      - {series: 'torpor_member_full{job="torpor",instance="a",role="store",name="s2"}', values: 0+0x5}
      - {series: 'torpor_actors_save_refused{job="torpor",instance="a",cause="full"}', values: 3+0x5}
      - {series: 'torpor_actors_save_refused{job="torpor",instance="b",cause="full"}', values: 2+0x5}
      - {series: 'torpor_actors_save_refused{job="torpor",instance="a",cause="too_few_servers"}', values: 0+0x5}
    alert_rule_test:
      - alertname: TorporStoreFull
        eval_time: 2m
        exp_alerts:
          - exp_labels: {severity: page}
            exp_annotations:
              summary: "5 actors cannot be saved because the store is full, so their requests are refused."
              action: "`torpor status` names the full disks. Delete actors, or add store servers or disk. Restart no node meanwhile."
      - alertname: TorporStoreDiskFull
        eval_time: 3m
        exp_alerts:
          - exp_labels: {severity: ticket, name: s1}
            exp_annotations:
              summary: "The disk of store s1 is full."
              action: "Delete actors, or add store servers or disk. Saves fail once fewer than three servers have room."
      - alertname: TorporTooFewStoreServers
        eval_time: 3m
        exp_alerts: []
