apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: genpin-etcd
spec:
  replicas: 3
  serviceName: genpin-etcd
  # No member is ready without a second.
  podManagementPolicy: Parallel
  # A rolling update would take a healthy member away while another is down.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: genpin-etcd}
  template:
    metadata:
      labels: {app: genpin-etcd}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: genpin-etcd}
        - maxSkew: 1
          topologyKey: kubernetes.io/hostname
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: genpin-etcd}
      containers:
        - name: etcd
          image: etcd
          command: [etcd]
          args:
            - --name=$(POD_NAME)
            - --data-dir=/var/lib/etcd/data
            - --pre-vote
            # Heartbeats would otherwise fill the database within hours.
            - --auto-compaction-retention=1m
            - --snapshot-count=10000
            - --initial-cluster=genpin-etcd-0=https://genpin-etcd-0.genpin-etcd:2380,genpin-etcd-1=https://genpin-etcd-1.genpin-etcd:2380,genpin-etcd-2=https://genpin-etcd-2.genpin-etcd:2380
            - --listen-client-urls=https://[::]:2379
            - --advertise-client-urls=https://$(POD_NAME).genpin-etcd:2379
            - --listen-peer-urls=https://[::]:2380
            - --initial-advertise-peer-urls=https://$(POD_NAME).genpin-etcd:2380
            - --listen-metrics-urls=http://[::]:2381
            - --client-cert-auth
            - --trusted-ca-file=/etc/genpin/tls/ca.pem
            - --cert-file=/etc/genpin/tls/cert.pem
            - --key-file=/etc/genpin/tls/key.pem
            - --peer-client-cert-auth
            - --peer-trusted-ca-file=/etc/genpin/etcd-peer/ca.pem
            - --peer-cert-file=/etc/genpin/etcd-peer/cert.pem
            - --peer-key-file=/etc/genpin/etcd-peer/key.pem
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
          ports:
            - {name: client, containerPort: 2379}
            - {name: peer, containerPort: 2380}
            - {name: metrics, containerPort: 2381}
          readinessProbe:
            httpGet: {path: /health, port: metrics}
            periodSeconds: 5
            timeoutSeconds: 3
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/genpin/tls, readOnly: true}
            - {name: peer-tls, mountPath: /etc/genpin/etcd-peer, readOnly: true}
            - {name: data, mountPath: /var/lib/etcd}
      volumes:
        - name: tls
          secret: {secretName: genpin-tls, defaultMode: 0440}
        - name: peer-tls
          secret: {secretName: genpin-etcd-peer, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 8Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: genpin-etcd
spec:
  selector: {app: genpin-etcd}
  clusterIP: None
  # Members must find each other before any is ready.
  publishNotReadyAddresses: true
  ports:
    - {name: client, port: 2379}
    - {name: peer, port: 2380}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: genpin-etcd
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: genpin-etcd}
