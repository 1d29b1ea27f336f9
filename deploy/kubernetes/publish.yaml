# Publishes each export once. Training writes it to the claim genpin-exports, and then points the link `latest` at it.
apiVersion: batch/v1
kind: CronJob
metadata:
  name: genpin-publish
spec:
  schedule: "*/5 * * * *"
  concurrencyPolicy: Forbid
  jobTemplate:
    spec:
      backoffLimit: 0
      template:
        metadata:
          labels: {app: genpin-publish}
        spec:
          restartPolicy: Never
          serviceAccountName: genpin
          securityContext:
            runAsNonRoot: true
            fsGroup: 10001
            seccompProfile: {type: RuntimeDefault}
          containers:
            - name: publish
              image: genpin
              command: [sh, -euc]
              args:
                - |
                  cd -P /mnt/exports/latest
                  # Publishing it again would undo a rollback or an abort. Delete this file to retry.
                  [ ! -e publish-attempted ] || exit 0
                  genpin index build --vectors item_vectors.npy --ids item_ids.npy --shards "$SHARDS" \
                      --training-run "$(cat training_run.txt)" --out /mnt/scratch/index
                  touch publish-attempted
                  genpin publish --etcd "$ETCD" --store "$STORE" --tls-dir /etc/genpin/tls --timeout 3600 \
                      --tower tower.onnx --index /mnt/scratch/index --histories histories.jsonl
              envFrom:
                - configMapRef: {name: genpin}
              env:
                - {name: TMPDIR, value: /mnt/scratch}
              # For 40 million items, the vectors alone take 20 GB.
              resources:
                requests: {cpu: "16", memory: 64Gi, ephemeral-storage: 64Gi}
                limits: {memory: 64Gi}
              securityContext:
                allowPrivilegeEscalation: false
                readOnlyRootFilesystem: true
                capabilities: {drop: [ALL]}
              volumeMounts:
                - {name: tls, mountPath: /etc/genpin/tls, readOnly: true}
                - {name: exports, mountPath: /mnt/exports}
                - {name: scratch, mountPath: /mnt/scratch}
          volumes:
            - name: tls
              secret: {secretName: genpin-operator, defaultMode: 0440}
            - name: exports
              persistentVolumeClaim: {claimName: genpin-exports}
            - name: scratch
              emptyDir: {}
