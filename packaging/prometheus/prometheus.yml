# One job for each pool, with a name that begins with "allot". Change the host names to yours.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - rules.yml

scrape_configs:
  - job_name: allot
    scheme: https
    tls_config: &trust
      ca_file: /etc/prometheus/allot-ca.pem # What `allot cert` prints.
    authorization: &token
      type: Bearer # Discovery does not assume it in Prometheus 2.42.
      credentials_file: /etc/prometheus/allot-token # From `allot token create prometheus --read-only`.

    # Any member lists all the others. Name a few, so that one may be down.
    http_sd_configs:
      - {url: "https://host1:7401/v1/targets", refresh_interval: 15s, tls_config: *trust, authorization: *token}
      - {url: "https://host2:7401/v1/targets", refresh_interval: 15s, tls_config: *trust, authorization: *token}
      - {url: "https://host3:7401/v1/targets", refresh_interval: 15s, tls_config: *trust, authorization: *token}

    # Members list only members. A machine named here also raises an alert if it never joins.
    # Spell it as `allot peers` does, or it is scraped twice.
    static_configs:
      - targets: ["host1:7401", "host2:7401", "host3:7401"]
