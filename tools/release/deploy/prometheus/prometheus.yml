# Scrapes one heap. docs/operating/alerts.md says what to change.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files: [alerts.yml]

scrape_configs:
  # Give each heap one job, with the servers of all its stripes.
  - job_name: oneheap
    scheme: https
    tls_config:
      ca_file: credentials/trusted.crt
      cert_file: credentials/monitor.pem
      key_file: credentials/monitor.pem
    static_configs:
      - targets: ["a:7880", "b:7880", "c:7880"]
        labels: {oneheap: server}

  # Leave this job out if no backup follows the heap.
  - job_name: oneheap-backup
    static_configs:
      - targets: ["standby:7900"]
        labels: {oneheap: follower}
