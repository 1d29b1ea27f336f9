# Needs an etcd cluster, an S3 bucket that the service account may use, and the secret genpin-tls.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [account.yaml, controller.yaml, gateway.yaml, replica.yaml]
images:
  - name: genpin
    newName: registry.example.com/genpin
    newTag: 0.1.0
configMapGenerator:
  - name: genpin
    literals:
      - ETCD=etcd-0.etcd:2379,etcd-1.etcd:2379,etcd-2.etcd:2379
      - STORE=s3://example-bucket/genpin?region=us-east-1
      # replica.yaml runs SHARDS x REPLICAS pods. Any more are spares.
      - SHARDS=64
      - REPLICAS=3
