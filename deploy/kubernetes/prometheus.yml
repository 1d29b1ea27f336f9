# Not a manifest: add this job to a Prometheus that may list pods, and give it certs/client/ca.pem.
scrape_configs:
  - job_name: genpin
    scheme: https
    tls_config:
      ca_file: /etc/genpin/tls/ca.pem
      # `genpin certs` always names localhost, so this admits a pod at any address.
      server_name: localhost
    kubernetes_sd_configs:
      - role: pod
        selectors: [{role: pod, label: app=genpin}]
    relabel_configs:
      - {source_labels: [__meta_kubernetes_pod_container_port_name], regex: http, action: keep}
      - {source_labels: [__meta_kubernetes_pod_label_role], target_label: role}
      - {source_labels: [__meta_kubernetes_pod_name], target_label: instance}
