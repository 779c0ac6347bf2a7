# Example Prometheus rules for a network with hourly periods; docs/monitoring.md has the metrics.
# They expect each program to be scraped under job names that start with "lanternway".
groups:
  - name: lanternway
    rules:
      - alert: LanternwayDown
        expr: up{job=~"lanternway.*"} == 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} can't be scraped" }
      - alert: LanternwayAuthorityUnhealthy
        expr: lanternway_healthy == 0 or lanternway_own_alerts{level="critical"} > 0
        for: 5m
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.instance }} is failing; its health page says why" }
      - alert: LanternwayPeriodOverdue
        expr: lanternway_rounds_overdue > 0
        for: 1m
        labels: { severity: critical }
        annotations: { summary: "{{ $value }} periods in a row have no document; run lanternway status" }
      - alert: LanternwayListExpiring
        expr: max(lanternway_list_expiry_timestamp_seconds) - time() < 2 * 3600
        labels: { severity: critical }
        annotations: { summary: "Clients refuse their list in less than two hours, or already do" }
      - alert: LanternwayNothingToSpare
        expr: lanternway_spare_authorities < 1
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "As {{ $labels.instance }} sees it, the network isn't known to be able to take another failure" }
      - alert: LanternwayLinkBroken
        expr: max by (from, to) (lanternway_link_broken) > 0
        for: 5m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.from }} can't reach {{ $labels.to }}" }
      - alert: LanternwayLinksUnknown
        expr: lanternway_links_unknown > 0
        for: 90m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} doesn't know whether {{ $value }} links work; its health page names them" }
      - alert: LanternwayPeerUnlinked
        expr: lanternway_peer_connected == 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has no link to {{ $labels.authority }}" }
      - alert: LanternwayPortUnreachable
        expr: lanternway_unreachable_ways > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $value }} of the ways in that {{ $labels.instance }} announces fail; its /health names them" }
      # The authorities judge the list themselves. These take the median, so that no minority of them raises or hides an alert.
      - alert: LanternwayRelaysUnusable
        expr: quantile by (about) (0.5, lanternway_list_warnings{about="unusable"}) > 0
        labels: { severity: critical }
        annotations: { summary: "Clients can't use most of the listed relays; run lanternway status" }
      - alert: LanternwayListFell
        expr: quantile by (about) (0.5, lanternway_list_warnings{about="fall"}) > 0
        labels: { severity: warning }
        annotations: { summary: "Usable relays, guards, exits or cache capacity fell suddenly; run lanternway status" }
      - alert: LanternwayListSurged
        expr: quantile by (about) (0.5, lanternway_list_warnings{about="surge"}) > 0
        labels: { severity: warning }
        annotations: { summary: "Usable relays, guards, exits or cache capacity rose suddenly; check who has come" }
      - alert: LanternwayVotesDisagree
        expr: quantile by (about) (0.5, lanternway_list_warnings{about=~"settings|sanctions|flags"}) > 0
        labels: { severity: warning }
        annotations: { summary: "Authorities disagree on {{ $labels.about }}; lanternway status shows their votes" }
      - alert: LanternwayEquivocation
        expr: max by (authority) (lanternway_peer_equivocations) > 0
        labels: { severity: critical }
        annotations: { summary: "{{ $labels.authority }} signed conflicting messages; run lanternway audit proof" }
      - alert: LanternwayFewSignatures
        expr: lanternway_document_signatures < lanternway_quorum + 2 and lanternway_document_signatures < lanternway_authorities
        for: 90m
        labels: { severity: warning }
        annotations: { summary: "Only {{ $value }} authorities sign, so at most one more can fail" }
      - alert: LanternwayThinMargin
        expr: lanternway_publication_margin_seconds < 450
        labels: { severity: warning }
        annotations: { summary: "The last round took more than half of its time" }
      - alert: LanternwayPeerMissing
        expr: lanternway_peer_missed_rounds >= 2
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.authority }} was missing in {{ $value }} rounds in a row" }
      - alert: LanternwayClockOffset
        expr: abs(lanternway_peer_clock_offset_seconds) > 5
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "The clocks of {{ $labels.instance }} and {{ $labels.authority }} differ by {{ $value }} s; 10 s are tolerated" }
      - alert: LanternwayKeyExpiring
        expr: min by (authority) (lanternway_peer_key_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations: { summary: "The signing key of {{ $labels.authority }} expires in {{ $value | humanizeDuration }}" }
      - alert: LanternwayIdentityKeyUnproved
        expr: time() - max by (authority) (lanternway_peer_identity_proved_timestamp_seconds) > 120 * 86400
        labels: { severity: warning }
        annotations: { summary: "The identity key of {{ $labels.authority }} was last proved {{ $value | humanizeDuration }} ago" }
      - alert: LanternwayAuthorityTrouble
        expr: lanternway_own_alerts{level="warning"} > 0
        for: 90m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} can't use one of its files, or isn't voting" }
      - alert: LanternwayCachesLagging
        expr: lanternway_caches_lagging > lanternway_caches_asked / 4
        for: 90m
        labels: { severity: warning }
        annotations: { summary: "More than a quarter of the caches are behind or silent" }
      - alert: LanternwayServerBehind
        expr: lanternway_archive_periods_behind > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} serves a list that is {{ $value }} periods old" }
      - alert: LanternwayServerCannotStore
        expr: lanternway_archive_write_failed > 0
        for: 10m
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} can't store documents" }
      - alert: LanternwayCacheClosed
        expr: lanternway_traffic_closed == 1
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} has reached its monthly cap, and serves nobody" }
      - alert: LanternwayRelayUnhealthy
        expr: lanternway_relay_healthy == 0 or lanternway_relay_host_problems > 0
        for: 2h
        labels: { severity: warning }
        annotations: { summary: "{{ $labels.instance }} {{ $labels.relay }} needs attention; the agent's /health says why" }
