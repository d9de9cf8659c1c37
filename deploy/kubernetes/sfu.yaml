# Forwarding nodes run on hosts with the label steadycall/sfu=true, one on each, because they use its ports.
# Clients must reach the host's address on port 7890, UDP and TCP; behind NAT, set STEADYCALL_SFU_MEDIA_ADVERTISE.
apiVersion: apps/v1
kind: Deployment
metadata:
  name: sfu
spec:
  # Lets the rooms of a restarted node get new standbys before the next one drains.
  minReadySeconds: 10
  strategy:
    rollingUpdate: {maxSurge: 0, maxUnavailable: 1}
  selector:
    matchLabels: {app: steadycall, role: sfu}
  template:
    metadata:
      labels: {app: steadycall, role: sfu}
    spec:
      nodeSelector: {steadycall/sfu: "true"}
      topologySpreadConstraints:
        - maxSkew: 1
          topologyKey: topology.kubernetes.io/zone
          whenUnsatisfiable: ScheduleAnyway
          labelSelector:
            matchLabels: {app: steadycall, role: sfu}
      hostNetwork: true
      dnsPolicy: ClusterFirstWithHostNet
      terminationGracePeriodSeconds: 40
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 65532}
      containers:
        - name: sfu
          image: steadycall
          args: [sfu, --config, /etc/steadycall/configuration/steadycall.yaml]
          env:
            - name: STEADYCALL_NODE_NAME
              valueFrom: {fieldRef: {fieldPath: spec.nodeName}}
            - name: STEADYCALL_NODE_IP
              valueFrom: {fieldRef: {fieldPath: status.hostIP}}
            # Kubernetes 1.35 and later copies these labels from the host. Without them, both are empty.
            - name: STEADYCALL_NODE_ZONE
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}}
            - name: STEADYCALL_NODE_REGION
              valueFrom: {fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/region']"}}
          ports:
            - {name: media-udp, containerPort: 7890, protocol: UDP}
            - {name: media-tcp, containerPort: 7890}
            - {name: monitoring, containerPort: 7899}
          readinessProbe:
            httpGet: {path: /readyz, port: monitoring}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: monitoring}
            timeoutSeconds: 5
          resources:
            # Request nearly the whole host. A node uses all its cores, and the autoscaler compares that use with this.
            requests: {cpu: "2", memory: 2Gi}
          securityContext: {readOnlyRootFilesystem: true, allowPrivilegeEscalation: false}
          volumeMounts:
            - {name: configuration, mountPath: /etc/steadycall/configuration}
            - {name: secrets, mountPath: /etc/steadycall/secrets}
      volumes:
        - name: configuration
          configMap: {name: configuration}
        - name: secrets
          secret: {secretName: sfu-secrets, defaultMode: 0440}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: sfu
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: steadycall, role: sfu}
