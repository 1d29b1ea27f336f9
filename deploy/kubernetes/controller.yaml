apiVersion: apps/v1
kind: Deployment
metadata:
  name: genpin-controller
spec:
  replicas: 2
  selector:
    matchLabels: {app: genpin, role: controller}
  template:
    metadata:
      labels: {app: genpin, role: controller}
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
            matchLabels: {app: genpin, role: controller}
      containers:
        - name: controller
          image: genpin
          args:
            - controller
            - --etcd=$(ETCD)
            - --store=$(STORE)
            - --name=$(POD_NAME)
            # Apart from its value, which may be empty.
            - --zone
            - $(ZONE)
            - --listen=[::]:7420
            - --items-listen=[::]:7421
            - --advertise=[$(POD_IP)]:7420
            - --tls-dir=/etc/genpin/tls
            - --shards=$(SHARDS)
            - --replicas=$(REPLICAS)
          envFrom:
            - configMapRef: {name: genpin}
          env:
            - name: POD_NAME
              valueFrom: {fieldRef: {fieldPath: metadata.name}}
            - name: POD_IP
              valueFrom: {fieldRef: {fieldPath: status.podIP}}
            - name: ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
          ports:
            - {name: http, containerPort: 7420}
            - {name: grpc, containerPort: 7421}
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 3
          resources:
            requests: {cpu: "0.5", memory: 512Mi}
            limits: {memory: 512Mi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: tls, mountPath: /etc/genpin/tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: genpin-tls, defaultMode: 0440}
---
apiVersion: v1
kind: Service
metadata:
  name: genpin-controller
  labels: {app: genpin, role: controller}
spec:
  selector: {app: genpin, role: controller}
  ports:
    - {name: http, port: 7420}
    - {name: grpc, port: 7421}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: genpin-controller
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: genpin, role: controller}
