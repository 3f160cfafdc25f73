# One zone's address. `render zone` fills it in.
apiVersion: v1
kind: Service
metadata:
  name: "vehicles-@ZONE@"
  namespace: wrenfield
  # Add your cloud's annotations for a UDP balancer with a fixed public address.
spec:
  type: LoadBalancer
  # So that servers see vehicles' own addresses, by which they share out handshakes.
  externalTrafficPolicy: Local
  selector:
    app: wrenfield
    zone: "@ZONE@"
  ports:
    - { name: vehicles, port: 7100, protocol: UDP }
