apiVersion: apps/v1
kind: Deployment
metadata:
  name: genpin-gateway
spec:
  replicas: 6
  # Cluster DNS may cache for 30 s, and clients must learn of each new gateway before the next one stops.
  minReadySeconds: 40
  strategy:
    rollingUpdate: {maxSurge: 1, maxUnavailable: 0}
  selector:
    matchLabels: {app: genpin, role: gateway}
  template:
    metadata:
      labels: {app: genpin, role: gateway}
    spec:
      serviceAccountName: genpin
      securityContext:
        runAsNonRoot: true
        fsGroup: 10001
        seccompProfile: {type: RuntimeDefault}
      terminationGracePeriodSeconds: 50
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: genpin, role: gateway}
      containers:
        - name: gateway
          image: genpin
          args:
            - gateway
            - --etcd=$(ETCD)
            - --store=$(STORE)
            - --name=$(POD_NAME)
            # Apart from its value, which may be empty.
            - --zone
            - $(ZONE)
            - --host=$(NODE_NAME)
            - --cores=$(CORES)
            - --listen=[::]:7400
            - --advertise=[$(POD_IP)]:7400
            # Cluster DNS may hand out a stopping pod's address for 30 s.
            - --stop-delay=35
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
            - {name: grpc, containerPort: 7400}
            - {name: http, containerPort: 7401}
            - {name: peer, containerPort: 7402}
          livenessProbe:
            httpGet: {path: /healthz, port: http, scheme: HTTPS}
            timeoutSeconds: 5
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: http, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 3
          resources:
            requests: {cpu: "8", memory: 8Gi}
            limits: {memory: 8Gi}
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
        - name: data
          emptyDir: {}
---
# Headless, so that clients see every gateway and balance their calls themselves.
apiVersion: v1
kind: Service
metadata:
  name: genpin-gateway
  labels: {app: genpin, role: gateway}
spec:
  selector: {app: genpin, role: gateway}
  clusterIP: None
  ports:
    - {name: grpc, port: 7400}
    - {name: http, port: 7401}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: genpin-gateway
spec:
  maxUnavailable: 1
  unhealthyPodEvictionPolicy: AlwaysAllow
  selector:
    matchLabels: {app: genpin, role: gateway}
