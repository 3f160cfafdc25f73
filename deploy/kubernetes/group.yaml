# What a group needs once. docs/cloud.md says how to use these files, and what has not been run.
apiVersion: v1
kind: Namespace
metadata:
  name: wrenfield
  labels:
    pod-security.kubernetes.io/enforce: restricted
---
# Gives each server its name in DNS.
apiVersion: v1
kind: Service
metadata:
  name: servers
  namespace: wrenfield
spec:
  clusterIP: None
  # No server is healthy until it has found its peers.
  publishNotReadyAddresses: true
  selector:
    app: wrenfield
  ports:
    - { name: peers, port: 7101 }
    - { name: api, port: 7102 }
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: servers
  namespace: wrenfield
spec:
  maxUnavailable: 1
  selector:
    matchLabels:
      app: wrenfield
