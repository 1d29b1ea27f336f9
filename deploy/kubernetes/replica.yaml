# The controller gives each pod its shards, and a pod that returns keeps those on its volume.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: genpin-replica
spec:
  replicas: 192
  serviceName: genpin-replica
  # No replica is ready before the first publish, which needs them all.
  podManagementPolicy: Parallel
  # Kubernetes does not know which pods share a shard. `genpin status` says which to delete next.
  updateStrategy: {type: OnDelete}
  selector:
    matchLabels: {app: genpin, role: replica}
  template:
    metadata:
      labels: {app: genpin, role: replica}
    spec:
      serviceAccountName: genpin
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: genpin, role: replica}
      containers:
        - name: replica
          image: genpin
          args:
            - replica
            - --etcd=$(ETCD)
            - --store=$(STORE)
            - --name=$(POD_NAME)
            # Apart from its value, which may be empty.
            - --zone
            - $(ZONE)
            - --host=$(NODE_NAME)
            - --cores=$(CORES)
            - --listen=[::]:7410
            - --advertise=[$(POD_IP)]:7410
            - --tls-dir=/etc/genpin/tls
            - --data-dir=/var/lib/genpin/data
          envFrom:
            - configMapRef: {name: genpin}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: CORES
              valueFrom: {resourceFieldRef: {resource: requests.cpu}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: frames, containerPort: 7410}
            - {name: http, containerPort: 7411}
            - {name: peer, containerPort: 7412}
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 3
          # 700 bytes an item, for two generations: this suits a shard of up to 1 million items.
          resources:
            requests: {cpu: "1", memory: 2Gi}
            limits: {memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/genpin/tls, readOnly: true}
            - {name: data, mountPath: /var/lib/genpin}
      volumes:
        - name: tls
          secret: {secretName: genpin-tls, defaultMode: 0440}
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
  name: genpin-replica
  labels: {app: genpin, role: replica}
spec:
  selector: {app: genpin, role: replica}
  clusterIP: None
  ports:
    - {name: http, port: 7411}
---
# Kubernetes does not know which pods share a shard, so it may evict only one at a time.
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: genpin-replica
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: genpin, role: replica}
