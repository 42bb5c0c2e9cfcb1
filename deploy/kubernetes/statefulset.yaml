# One replica. Replace REPLICA_NAME, as docs/containers.md shows. Each replica has its own StatefulSet, because
# any replica can be removed, and the ordinals of one StatefulSet have no gaps.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: REPLICA_NAME
spec:
  replicas: 1
  serviceName: REPLICA_NAME
  # A replica without a quorum is not ready, and must still be replaced by an update.
  podManagementPolicy: Parallel
  selector:
    matchLabels: &labels
      app.kubernetes.io/name: fleetgrad
      app.kubernetes.io/instance: REPLICA_NAME
  template:
    metadata:
      labels: *labels
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      terminationGracePeriodSeconds: 15
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels:
                  app.kubernetes.io/name: fleetgrad
      containers:
        - name: replica
          image: fleetgrad:0.9.0
          args: [replica, --config, /var/lib/fleetgrad/replica.toml]
          envFrom:
            # The repository's AWS_* variables.
            - secretRef: {name: fleetgrad-repository}
          ports:
            - {name: agent-udp, containerPort: 7400, protocol: UDP}
            - {name: metrics, containerPort: 7402}
            - {name: supervisor, containerPort: 7403}
          # The supervisor restarts the other processes, and has none that serves while it copies an archive.
          startupProbe:
            tcpSocket: {port: supervisor}
            periodSeconds: 5
            failureThreshold: 120
          livenessProbe:
            tcpSocket: {port: supervisor}
            periodSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: metrics}
            periodSeconds: 5
            timeoutSeconds: 3
          resources:
            requests: {cpu: "2", memory: 2Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: files, mountPath: /var/lib/fleetgrad/replica.toml, subPath: replica.toml, readOnly: true}
            - {name: files, mountPath: /var/lib/fleetgrad/credentials, readOnly: true}
            - {name: data, mountPath: /var/lib/fleetgrad/data}
            - {name: temporary, mountPath: /tmp}
      volumes:
        - name: files
          secret: {secretName: REPLICA_NAME, defaultMode: 0440}
        - name: temporary
          emptyDir: {}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 20Gi}
---
apiVersion: v1
kind: Service
metadata:
  name: REPLICA_NAME
spec:
  type: LoadBalancer
  # Gateways limit requests by source address.
  externalTrafficPolicy: Local
  # Replicas must reach each other before any is ready.
  publishNotReadyAddresses: true
  selector:
    app.kubernetes.io/name: fleetgrad
    app.kubernetes.io/instance: REPLICA_NAME
  ports:
    - {name: agent-udp, port: 7400, protocol: UDP}
    - {name: agent-http, port: 7400}
    - {name: admin, port: 7401}
    - {name: supervisor, port: 7403}
    - {name: archiver, port: 7404}
    - {name: etcd-client, port: 7405}
    - {name: etcd-peer, port: 7406}
    # Add the next port for each further gateway worker.
    - {name: gateway-0, port: 7407}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: fleetgrad
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app.kubernetes.io/name: fleetgrad
