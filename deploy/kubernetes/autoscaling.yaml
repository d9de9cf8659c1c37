# These need the metrics server, and something that adds hosts for pending pods, such as the cluster autoscaler.
# A new host takes minutes and a surge of joins seconds, so raise minReplicas before a peak that you know of.
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: sfu
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: sfu}
  # A room has an owner and two standbys.
  minReplicas: 3
  maxReplicas: 400
  metrics:
    # A node refuses joins at 85% of its CPU, including the calls that it would inherit from a peer.
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: 45}}
  behavior:
    # A removed node first moves its rooms to its peers. One at a time leaves each room a standby.
    scaleDown:
      stabilizationWindowSeconds: 900
      policies: [{type: Pods, value: 1, periodSeconds: 60}]
---
apiVersion: autoscaling/v2
kind: HorizontalPodAutoscaler
metadata:
  name: gateway
spec:
  scaleTargetRef: {apiVersion: apps/v1, kind: Deployment, name: gateway}
  minReplicas: 2
  maxReplicas: 40
  metrics:
    # One of two gateways must be able to take the other's connections.
    - type: Resource
      resource: {name: cpu, target: {type: Utilization, averageUtilization: 45}}
  behavior:
    scaleDown:
      stabilizationWindowSeconds: 900
      policies: [{type: Pods, value: 1, periodSeconds: 60}]
