# Prometheus alert rules for the metrics of `sheaf metrics`.
groups:
  - name: sheaf
    rules:
      # A night counts here if it is only unproved, or has files out of reach. Those have alerts of their own.
      - alert: SheafNoCompleteSnapshot
        expr: >
          (time() - sheaf_last_error_free_snapshot_timestamp_seconds > 36 * 3600
          or (sheaf_snapshots unless sheaf_last_error_free_snapshot_timestamp_seconds))
          unless sheaf_source_unscheduled
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.source }} has had no finished snapshot without errors for 36 hours"}
      # Where the nights have stopped altogether, the alert above is enough.
      - alert: SheafProjectLate
        expr: >
          time() - sheaf_project_saved_timestamp_seconds > 36 * 3600
          unless ignoring(project) time() - sheaf_last_snapshot_timestamp_seconds > 36 * 3600
          unless ignoring(project) sheaf_source_unscheduled
        labels: {severity: critical}
        annotations: {summary: "{{ $labels.project }} of {{ $labels.source }} has not been saved for 36 hours: see sheaf projects"}
      # What is out of reach has an alert of its own.
      - alert: SheafProjectIncomplete
        expr: >
          sheaf_projects{state=~"in_part|unsaved"} > 0
          unless ignoring(state) (sheaf_source_unscheduled or sheaf_last_snapshot_out_of_reach > 0)
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} projects of {{ $labels.source }} are not saved whole: see sheaf projects"}
      - alert: SheafProjectVanished
        expr: sheaf_projects_vanished > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} projects of {{ $labels.source }} have vanished: see sheaf projects"}
      - alert: SheafCannotRead
        expr: >
          sheaf_up == 0 or absent(sheaf_up)
          or (max_over_time(sheaf_up{part="store"}[7d]) unless sheaf_up)
        for: 30m
        labels: {severity: critical}
        annotations: {summary: "Sheaf's metrics are missing, or it cannot read its {{ $labels.part }}"}
      - alert: SheafNoSnapshotAtAll
        expr: sheaf_up{part="store"} == 1 unless ignoring(part, source) sheaf_snapshots
        for: 36h
        labels: {severity: critical}
        annotations: {summary: "Nothing has ever been saved in this repository, or copied to it"}
      # Such a time would keep the alerts on ages quiet.
      - alert: SheafTimeInTheFuture
        expr: >
          max without(project, run) ({__name__=~"sheaf_.*_timestamp_seconds", __name__!~".*_expiry_.*"}) > time() + 3600
        labels: {severity: critical}
        annotations: {summary: "Sheaf has recorded a time in the future, so it cannot tell what is late: check the clocks"}
      - alert: SheafViewsPileUp
        expr: sheaf_unreleased_views > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} views of {{ $labels.source }} could not be released: see sheaf status"}
      - alert: SheafPartialSnapshot
        expr: sheaf_last_snapshot_errors > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} entries of {{ $labels.source }} could not be read: see sheaf skipped"}
      - alert: SheafUnprovedTree
        expr: sheaf_last_snapshot_unproved > 0 unless sheaf_rolling_rescan_late == 1
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.source }} did not hold still, so what moved may be missing: use a log or a view"}
      - alert: SheafRollingRescanLate
        expr: sheaf_rolling_rescan_late == 1
        labels: {severity: warning}
        annotations: {summary: "The rolling rescan of {{ $labels.source }} is far behind: give its nights more time"}
      - alert: SheafOutOfReach
        expr: sheaf_last_snapshot_out_of_reach > 0
        labels: {severity: warning}
        annotations: {summary: "{{ $value }} entries of {{ $labels.source }} are on tape, locked, leased or behind a mount"}
      - alert: SheafMuchSkipped
        expr: sheaf_last_snapshot_skipped_bytes > 0.01 * sheaf_last_snapshot_bytes
        labels: {severity: warning}
        annotations: {summary: "Over 1% of the bytes of {{ $labels.source }} were skipped"}
      - alert: SheafLogGap
        expr: sheaf_log_gap == 1
        labels: {severity: warning}
        annotations: {summary: "The log of {{ $labels.server }} has a gap, so the next run is a rescan"}
      - alert: SheafLogLag
        expr: sheaf_log_lag_records > 5e8
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.server }} is far enough ahead that it may drop Sheaf's reader"}
      - alert: SheafRunOpenTooLong
        expr: time() - sheaf_run_start_timestamp_seconds > 12 * 3600
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.run }} has been incomplete for 12 hours"}
      - alert: SheafDamage
        expr: sheaf_last_check_problems > 0
        labels: {severity: critical}
        annotations: {summary: "The last check found {{ $value }} problems: run sheaf check"}
      - alert: SheafNoRecentCheck
        expr: time() - sheaf_last_check_timestamp_seconds > 15 * 86400
        labels: {severity: warning}
        annotations: {summary: "The repository has not been checked for 15 days"}
      - alert: SheafNeverChecked
        expr: sheaf_up{part="store"} == 1 unless ignoring(part, source) sheaf_last_check_timestamp_seconds
        for: 8d
        labels: {severity: warning}
        annotations: {summary: "The repository has never been checked"}
      - alert: SheafDrillFailed
        expr: sheaf_last_drill_failures > 0
        labels: {severity: critical}
        annotations: {summary: "{{ $value }} files of {{ $labels.source }} failed the last restore drill"}
      - alert: SheafNoRecentDrill
        expr: time() - sheaf_last_drill_timestamp_seconds > 15 * 86400 unless sheaf_source_unscheduled
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.source }} has had no restore drill for 15 days"}
      - alert: SheafNeverDrilled
        expr: sheaf_snapshots > 0 unless sheaf_last_drill_timestamp_seconds unless sheaf_source_unscheduled
        for: 15d
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.source }} has never had a restore drill"}
      - alert: SheafSourceShrank
        expr: sheaf_last_snapshot_files < 0.5 * max_over_time(sheaf_last_snapshot_files[3d])
        labels: {severity: warning}
        annotations: {summary: "{{ $labels.source }} has lost over half of its files"}
      - alert: SheafPendingTooLong
        expr: sheaf_pending_age_seconds > 3 * 86400 unless sheaf_source_unscheduled
        labels: {severity: warning}
        annotations: {summary: "Some files of {{ $labels.source }} have waited three days for a backup: see sheaf status"}
      # By the copy's own clock, so an origin cannot quiet it with made-up dates.
      - alert: SheafCopyBehind
        expr: time() - sheaf_last_arrival_timestamp_seconds > 36 * 3600 unless sheaf_source_unscheduled
        labels: {severity: critical}
        annotations: {summary: "No snapshot of {{ $labels.source }} has reached this copy for 36 hours"}
      - alert: SheafVaultAlarm
        expr: sheaf_vault_alarms > 0
        labels: {severity: critical}
        annotations: {summary: "Much of {{ $labels.source }} has changed or gone at once, as after ransomware: see sheaf hold"}
      - alert: SheafInventoryOld
        expr: time() - sheaf_last_inventory_timestamp_seconds > 7 * 86400
        labels: {severity: critical}
        annotations: {summary: "sheaf lock has made no inventory for a week, so no lock is being renewed"}
      - alert: SheafLocksRunOut
        expr: sheaf_last_inventory_expiry_timestamp_seconds - time() < 2 * 86400
        labels: {severity: critical}
        annotations: {summary: "The locks of the last inventory have less than two days left: run sheaf lock"}
