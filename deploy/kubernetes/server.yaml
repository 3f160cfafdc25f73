# One server. `render server` fills it in. Each has a StatefulSet to itself, since each has a key and a zone of its own.
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: "server-@ID@"
  namespace: wrenfield
spec:
  # Never more: a second pod would be the same server.
  replicas: 1
  serviceName: servers
  # A pod is replaced when you delete it, after `wrenfield safe-to stop`.
  updateStrategy:
    type: OnDelete
  selector:
    matchLabels: { app: wrenfield, server: "@ID@" }
  template:
    metadata:
      labels: { app: wrenfield, server: "@ID@", zone: "@ZONE@" }
    spec:
      nodeSelector:
        topology.kubernetes.io/zone: "@ZONE@"
      affinity:
        # Two servers on one machine would be two copies that fail together.
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: { app: wrenfield }
      # On SIGTERM it serves until vehicles have left it, for at most 30 s.
      terminationGracePeriodSeconds: 40
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 7100
        runAsGroup: 7100
        fsGroup: 7100
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: { type: RuntimeDefault }
      containers:
        - name: server
          image: "@IMAGE@"
          env:
            - { name: WRENFIELD_HEALTH_LISTEN, value: "0.0.0.0:7104" }
            # Any user can write to an emptyDir itself, so the server would keep no proof there.
            - { name: RUNTIME_DIRECTORY, value: /run/wrenfield/own }
          ports:
            - { name: vehicles, containerPort: 7100, protocol: UDP }
            - { name: peers, containerPort: 7101 }
            - { name: api, containerPort: 7102 }
            - { name: health, containerPort: 7104 }
          # There is no liveness probe. An unhealthy server is mostly waiting for its peers, and a restart would set it back.
          readinessProbe:
            httpGet: { path: /health, port: health }
            periodSeconds: 1
            timeoutSeconds: 2
            failureThreshold: 2
          # docs/growing.md says how to size these and the disk. A limit on CPU would stall acks.
          resources:
            requests: { cpu: "2", memory: 8Gi }
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: { drop: [ALL] }
          volumeMounts:
            - { name: folder, mountPath: /etc/wrenfield, readOnly: true }
            - { name: data, mountPath: /var/lib/wrenfield }
            - { name: runtime, mountPath: /run/wrenfield }
      volumes:
        - name: folder
          secret: { secretName: "server-@ID@", defaultMode: 288 } # 0440
        # It outlives the container, and holds the proof that lets a restarted process count at once.
        - name: runtime
          emptyDir: { medium: Memory }
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: { storage: 100Gi }
