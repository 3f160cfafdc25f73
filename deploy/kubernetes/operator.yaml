# A place to run commands from, since servers' names resolve only in the cluster. Its files are in memory, and end with it.
apiVersion: v1
kind: Pod
metadata:
  name: operator
  namespace: wrenfield
spec:
  restartPolicy: Never
  automountServiceAccountToken: false
  enableServiceLinks: false
  securityContext:
    runAsNonRoot: true
    runAsUser: 7100
    runAsGroup: 7100
    seccompProfile: { type: RuntimeDefault }
  containers:
    - name: operator
      image: "@IMAGE@"
      command: [sleep, 8h]
      workingDir: /work
      env:
        - { name: WRENFIELD_DIR, value: /work/fleet }
      securityContext:
        allowPrivilegeEscalation: false
        capabilities: { drop: [ALL] }
      volumeMounts:
        - { name: work, mountPath: /work }
  volumes:
    - name: work
      emptyDir: { medium: Memory }
