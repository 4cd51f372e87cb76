# Use one job for each pool, and list all its peers: any of them may come to own a shard.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - rules.yml

scrape_configs:
  - job_name: allot
    scheme: https
    tls_config:
      ca_file: /etc/prometheus/allot-ca.pem # What `allot cert` prints.
    authorization:
      credentials_file: /etc/prometheus/allot-token # The admin token.
    static_configs:
      - targets: ["peer1.example.com:8001", "peer2.example.com:8001", "peer3.example.com:8001"]
