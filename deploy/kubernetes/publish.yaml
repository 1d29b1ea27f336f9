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
                  # Publishing an export again would undo an abort. Delete its mark to do so.
                  mkdir -p /mnt/scratch/marks
                  mark=/mnt/scratch/marks/$(pwd | cat - training_run.txt | sha256sum | cut -c 1-16)
                  # Releases before 0.5 left theirs in the export.
                  [ ! -e "$mark" ] && [ ! -e publish-attempted ] || exit 0
                  cluster() { genpin "$@" --etcd "$ETCD" --store "$STORE" --tls-dir /etc/genpin/tls; }
                  if_there() { [ ! -e "$2" ] || echo "$@"; }
                  # as_of.txt has the time of the snapshot that training read the catalog from.
                  set --
                  if [ -e as_of.txt ]; then set -- --as-of "$(cat as_of.txt)"
                  elif [ -s position.txt ]; then set -- --position $(cat position.txt); fi
                  if [ -e attributes.parquet ]; then
                      cluster schema show >/mnt/scratch/schema.txt || true  # `publish` checks the types in any case
                      set -- "$@" --schema /mnt/scratch/schema.txt
                  fi
                  genpin index build --vectors item_vectors.npy --ids item_ids.npy --shards "$SHARDS" \
                      --training-run "$(cat training_run.txt)" --out /mnt/scratch/index \
                      $(if_there --attributes attributes.parquet) "$@"
                  # The next job tries again after any failure before the export is staged.
                  id=$(cluster publish --no-wait --tower tower.onnx --index /mnt/scratch/index --histories histories.jsonl \
                      $(if_there --holdout holdout.jsonl) ${PUBLISH_FLAGS-})
                  pwd >"$mark"
                  # Reports its outcome, unless a newer export comes first.
                  is() { echo "$status" | grep -Eq "\"$1\": *$id\b"; }
                  until status=$(cluster status --json) && ! is staged; do [ . -ef /mnt/exports/latest ]; sleep 2; done
                  is serving || { cluster status; exit 1; }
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
                - {name: exports, mountPath: /mnt/exports, readOnly: true}
                - {name: scratch, mountPath: /mnt/scratch}
                - {name: marks, mountPath: /mnt/scratch/marks}
          volumes:
            - name: tls
              secret: {secretName: genpin-operator, defaultMode: 0440}
            - name: exports
              persistentVolumeClaim: {claimName: genpin-exports, readOnly: true}
            - name: scratch
              emptyDir: {}
            - name: marks
              persistentVolumeClaim: {claimName: genpin-publish-marks}
---
# The exports that have been staged. It is the job's own, since the job may not be allowed to write beside the exports.
apiVersion: v1
kind: PersistentVolumeClaim
metadata:
  name: genpin-publish-marks
spec:
  accessModes: [ReadWriteOnce]
  resources:
    requests: {storage: 1Gi}
