# Every node serves /metrics on its HTTP port.
global:
  scrape_interval: 15s
rule_files: [alerts.yml]
scrape_configs:
  - job_name: genpin
    scheme: https
    tls_config:
      ca_file: /etc/genpin/tls/ca.pem
      # `genpin certs` always names localhost, so this admits a node at any address.
      server_name: localhost
    static_configs:
      - targets: ["controller-1.example.com:7420", "gateway-1.example.com:7401", "replica-1.example.com:7411"]
