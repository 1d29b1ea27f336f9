# Needs an S3 bucket that the service account may use, and the secrets that docs/tasks/deploy.md makes.
apiVersion: kustomize.config.k8s.io/v1beta1
kind: Kustomization
resources: [account.yaml, etcd.yaml, controller.yaml, gateway.yaml, replica.yaml, publish.yaml]
images:
  - name: genpin
    newName: registry.example.com/genpin
    newTag: 0.8.0
  # The etcd project's own image, where your cluster can pull it.
  - name: etcd
    newName: registry.example.com/etcd
    newTag: v3.6.18
configMapGenerator:
  - name: genpin
    literals:
      - ETCD=genpin-etcd-0.genpin-etcd:2379,genpin-etcd-1.genpin-etcd:2379,genpin-etcd-2.genpin-etcd:2379
      - STORE=s3://example-bucket/genpin?region=us-east-1
      # replica.yaml runs SHARDS x REPLICAS pods. Each holds several shards if its memory allows.
      - SHARDS=64
      - REPLICAS=3
      # For every publish, as --require-filter regions
      - PUBLISH_FLAGS=
